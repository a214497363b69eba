package lead

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// This file lets a job go on from what is on the disks after a site, or the whole cluster, has restarted.
//
// A node writes each label to its disk beside the file, and announces both again when it comes back. That needs no
// rule of its own. A label says which rows a file has, and stays true for ever, so a node that comes back with
// an old disk is like one that was paused: a planner takes a file only if its label names the present attempt,
// feed or layout, and run, and verify checks that again (rules.go). Whether the file is whole is found out by
// reading it (rule 3), and a part counts as output only once it has been synced and confirmed (confirm.go).
//
// Labels are of use only under the feeds and layouts that they name. Drivers and leads have those in
// memory, so each lead has a few nodes save them. A saved memo is a hint, as all memos are: one that is old or
// lost makes the next driver choose differently, and then the files that were found count for nothing.

// A SavedMemo is an attempt's memo, as a node keeps it on its disk.
type SavedMemo struct {
	Attempt piece.Owner
	// Epoch and Version tell the newer of two. The epoch is that of the driver whose orders it has.
	Epoch, Version int64
	Memo           order.Memo
	// Ran is the job's running time.
	Ran time.Duration `cbor:",omitempty"`
}

func (m *SavedMemo) compare(other *SavedMemo) int {
	return cmp.Or(cmp.Compare(m.Epoch, other.Epoch), cmp.Compare(m.Version, other.Version))
}

// A recovery is what a lead knows of the time before it.
type recovery struct {
	memos map[piece.Owner]*SavedMemo // the newest that a node has had
	// found says, by attempt, when a restarted node last brought its files back.
	found map[piece.Owner]time.Duration
	// until is when those attempts stop waiting for the site's other nodes.
	until time.Duration
}

// A saving is how far a job's memo has been saved.
type saving struct {
	version int64
	savers  []*Node       // that have it as it is now
	saveAt  time.Duration // at the earliest
	ran     time.Duration // the running time that they have
}

// hearOfRestart takes the first news on a connection.
func (l *Lead) hearOfRestart(n *Node, first News) {
	r := &l.recovery
	for _, m := range first.Memos {
		n.labelled[m.Attempt] = true
		if known := r.memos[m.Attempt]; known == nil || m.compare(known) > 0 {
			r.memos[m.Attempt] = &m
		}
	}
	if first.Restarted {
		r.until = min(l.now+regroupFor, longestRegrouping)
		for _, p := range first.Products {
			r.found[p.Label.Attempt] = l.now
		}
	}
}

// regroups reports whether a job should wait for more nodes, before it takes their files for lost. That is only
// before a new lead has first planned it, and when nodes are coming back from a restart, as the rest then probably are too.
// A node that dies under a lead that lives is never waited for: making its files again takes about as long as a restart.
func (l *Lead) regroups(a *Job) bool {
	_, found := l.recovery.found[a.owner]
	return found && a.lists == 0 && l.now < l.recovery.until && len(l.View().Absent()) > 0
}

// discardUnclaimed gives up the scratch that was found of an attempt which no driver has asked for since. A ledger
// that was restored from a backup has forgotten some jobs, and will never call them dead. Their synced files stay (rule 6).
func (l *Lead) discardUnclaimed() {
	for _, owner := range slices.Sorted(maps.Keys(l.recovery.found)) {
		if l.byOwner[owner] != nil || l.now < l.recovery.found[owner]+unclaimedFor {
			continue
		}
		l.discardScratch(owner)
		l.Ended(owner)
		for _, n := range l.nodes {
			if n.labelled[owner] {
				delete(n.labelled, owner)
				n.directive.Release = append(n.directive.Release, Release{Owner: owner})
			}
		}
	}
}

// recallFromDisks answers a new driver with the saved memo, if the lead has been told of no stage. It looks when
// the answer goes and not when the question came, since the nodes that have the memo may be the last to come back.
func (l *Lead) recallFromDisks(a *Job) {
	if saved := l.recovery.memos[a.owner]; saved != nil && a.report.Recalled != nil && len(a.stages) == 0 {
		a.report.Recalled = &saved.Memo
	}
}

// saveMemo has a job's memo written by memoCopies nodes, whenever it has changed or one of them has left.
// Each job begins at another place among the nodes.
func (l *Lead) saveMemo(a *Job) {
	s := &a.saving
	known := l.recovery.memos[a.owner]
	if known != nil {
		a.meter.ran = max(a.meter.ran, known.Ran)
	}
	// No other site has the running time of a job in a cluster of one. A memo can be large, so it is saved less and less often.
	if len(l.links.sites) == 1 && a.meter.ran >= s.ran+max(order.RanStep, s.ran/ranParts) {
		s.savers = nil
	}
	s.savers = slices.DeleteFunc(s.savers, func(n *Node) bool { return l.node(n.name) != n })
	if len(a.stages) == 0 || l.now < s.saveAt || len(s.savers) >= min(memoCopies, len(l.nodes)) {
		return
	}
	if known != nil {
		s.version = max(s.version, known.Version)
	}
	s.version, s.saveAt, s.ran = s.version+1, l.now+saveEvery, a.meter.ran
	saved := SavedMemo{Attempt: a.owner, Epoch: a.epoch, Version: s.version, Memo: *a.memo(), Ran: s.ran}
	first := int(piece.Name(a.owner)[0]) * len(l.nodes) / 256
	for _, n := range slices.Concat(l.nodes[first:], l.nodes[:first]) {
		if len(s.savers) < memoCopies && !slices.Contains(s.savers, n) && !l.View().IsFull(n) {
			s.savers, n.labelled[a.owner] = append(s.savers, n), true
			n.directive.Save = append(n.directive.Save, saved)
		}
	}
}

// Found picks the labels that a restarted node announces, from all that it has written down. They are those of the
// files that it holds, and as in Surviving, those of all Mapped files.
func Found(written []Product, held func(piece.Owner, piece.File) bool) []Product {
	return slices.DeleteFunc(written, func(p Product) bool { return p.Label.Kind != Mapped && !held(p.Label.Attempt, p.File) })
}
