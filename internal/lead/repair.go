package lead

import (
	"hash/fnv"
	"math"
	"slices"
	"time"

	"braid/internal/piece"
)

const (
	// repairAfter lets a load finish its own copies, and a restarted node return,
	// before any file is copied.
	repairAfter = 5 * time.Second
	// maxCopying keeps repair from crowding out a node's tasks.
	maxCopying = 4

	// A synced copy is never deleted while its owner lives (rule 6), so those made for a node that then
	// returns take space from jobs for good. A repair is costly if it would take more than one part in
	// costlyRepair of the space that jobs share. While jobs run, it then copies only the files that are
	// down to one node. The others wait for costlyRepairAfter, which is long enough for a reboot.
	costlyRepair      = 16
	costlyRepairAfter = 10 * time.Minute
	// A lead that sees no more than half of the site's nodes is more likely one of two leads, or
	// cut off, than left with the last copies. So then all of a costly repair waits, but only this long.
	splitRepairAfter = time.Minute
)

// repairs tracks synced files that may be on too few nodes.
type repairs struct {
	due     map[holdKey]time.Duration
	running map[holdKey]bool
	next    time.Duration // no repair is due before this
	recount bool          // the set of nodes changed, and with it what is enough
}

func (l *Lead) suspect(key holdKey) {
	due := l.now + repairAfter
	if l.byOwner[key.owner] != nil {
		due = l.now // a job is waiting for it
	}
	if was, ok := l.repairs.due[key]; !ok || due < was {
		l.repairs.due[key] = due
	}
	l.repairs.next = min(l.repairs.next, due)
}

// kept reports whether a file is synced on as many nodes as it can be.
func (l *Lead) kept(key holdKey) bool {
	keepers := l.catalog.keepers(key)
	return staying(keepers) >= l.Copies(key.owner) || len(keepers) > 0 && !slices.ContainsFunc(l.nodes, func(n *node) bool {
		return !l.spared(n) && !slices.Contains(keepers, n)
	})
}

func (l *Lead) repair() {
	r := &l.repairs
	if l.now < r.next && !r.recount {
		return
	}
	r.next, r.recount = l.now+time.Second, false
	var due []holdKey
	var lacking int64 // bytes
	most, suspects := staying(l.nodes), r.due
	r.due = map[holdKey]time.Duration{} // a map never shrinks, and a new lead's had every split
	for key, at := range suspects {
		n := staying(l.catalog.keepers(key))
		if len(l.sources(key)) == 0 || n >= l.Copies(key.owner) {
			continue
		}
		lacking += int64(max(0, min(l.Copies(key.owner), most)-n)) * l.catalog.files[key.hash].size
		if r.due[key] = at; !r.running[key] && (l.now >= at || l.byOwner[key.owner] != nil) && n < most {
			due = append(due, key)
		}
	}
	if len(due) > 0 {
		if s, known := l.View().Space(); known && lacking > s.Room/costlyRepair {
			due = slices.DeleteFunc(due, l.canWait)
		}
	}
	slices.SortFunc(due, compareKeys)
	// Output that a job is waiting for goes before old files.
	for _, urgent := range []bool{true, false} {
		for _, key := range due {
			if (l.byOwner[key.owner] != nil) == urgent {
				l.copy(key, urgent)
			}
		}
	}
}

// canWait reports whether a costly repair may leave a file as it is for now.
func (l *Lead) canWait(key holdKey) bool {
	switch waited := l.now - l.repairs.due[key]; {
	case l.byOwner[key.owner] != nil:
		return false
	case len(l.attempts) > 0 && len(l.catalog.keepers(key)) > 1:
		return waited < costlyRepairAfter
	default:
		return 2*len(l.nodes) <= len(l.roster) && waited < splitRepairAfter
	}
}

// sources lists the nodes that a file can be copied from. A running job's part
// may be left only as scratch, at a node that fetched it to send it on.
func (l *Lead) sources(key holdKey) []*node {
	if keepers := l.catalog.keepers(key); len(keepers) > 0 || l.byOwner[key.owner] == nil {
		return keepers
	}
	return l.catalog.holders(key.hash)
}

// copy gives the file to the node with the best lot for it, which spreads copies
// evenly without counting anyone's bytes.
func (l *Lead) copy(key holdKey, urgent bool) {
	keepers := l.catalog.keepers(key)
	var best *node
	var bestLot uint64
	for _, n := range l.nodes {
		if slices.Contains(keepers, n) || l.spared(n) || n.copying >= maxCopying && !urgent {
			continue
		}
		lot := fnv.New64a()
		lot.Write([]byte(n.name))
		lot.Write(key.hash[:])
		if lot.Sum64() >= bestLot {
			best, bestLot = n, lot.Sum64()
		}
	}
	if best == nil {
		return
	}
	input := Input{File: piece.File{Hash: key.hash, Size: l.catalog.files[key.hash].size}, From: names(l.sources(key))}
	l.repairs.running[key] = true
	best.copying++
	l.start(best, Task{Op: Copy, Owner: key.owner, Inputs: []Input{input}, Durable: true}, nil, func(_ *run, o Outcome) {
		best.copying--
		delete(l.repairs.running, key)
		if o.Fault == None {
			l.repairs.next = l.now
		}
	})
}

// Short counts the synced files that are on fewer nodes than they could be,
// and those of them that running jobs made. Every new part is short for a moment.
func (l *Lead) Short() (n, fresh int) {
	for key := range l.repairs.due {
		if len(l.catalog.keepers(key)) > 0 && !l.kept(key) {
			if n++; l.byOwner[key.owner] != nil {
				fresh++
			}
		}
	}
	return n, fresh
}

// Ship sends a synced file to another site, and calls ended when that has succeeded or failed.
// Urgent files together get the share of the link that one user of ordinary priority would.
// The others go behind all jobs.
func (l *Lead) Ship(owner piece.Owner, file piece.File, to piece.Site, urgent bool, ended func(Outcome)) {
	carrier := l.links.carriers[to]
	if carrier == nil || len(l.Locate(file.Hash)) == 0 {
		ended(Outcome{Fault: Lost, Error: "no live node holds the file, or none carries the link"})
		return
	}
	task := Task{
		Op: Send, Owner: owner, Inputs: l.catalog.inputs([]piece.File{file}), Durable: true,
		To: to, Rank: piece.Rank{Work: math.MaxInt8}, Again: true,
	}
	if !urgent {
		task.Rank.Priority = math.MinInt32
	}
	l.start(carrier, task, nil, func(_ *run, o Outcome) { ended(o) })
}
