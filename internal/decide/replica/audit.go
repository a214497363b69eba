package replica

import (
	"bytes"
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
)

// This file finds out which files need attention. It has one listing under way at a time,
// which asks every connected node for all files of a few owners. A listing counts only when
// every connected node has answered, so a file that has yet to be listed is never taken for
// one that is short. A node that never answers loses its connection, and is absent.
//
// There are two kinds of listing. A walk goes through all owners in order of name, a page at a
// time, and is needed whenever a node has come or gone: nobody knows what that node held.
// A look is at owners that are known to have changed. A site at rest lists nothing.

const (
	// pageFiles is about how many copies one listing names. They are sorted while no
	// task can be handed out, which takes some 20 ms. An owner is never cut in two.
	pageFiles = 1 << 16
	// walkRate is the copies that a walk lists in a second, which takes about a quarter of the lead's core.
	walkRate = 500_000
	// lookAtOnce bounds the owners that one question names.
	lookAtOnce = 256
	// lookWithin bounds the wait for an owner that keeps gaining files, as a long load does.
	lookWithin = time.Minute
	// walkEvery is for whatever no event announced. There should be nothing.
	walkEvery = 24 * time.Hour
)

type audit struct {
	listing *listing // that is under way, if any
	asked   uint64   // listings so far

	// Walks are numbered from 1. Surveyed is the last that ended with all its findings in the backlog.
	begun, ended, surveyed, wanted int
	// recheck is the first walk to begin after the ledger's word on owners was last in doubt.
	recheck   int
	cursor    piece.Owner   // the last owner that the present walk has passed
	nextPage  time.Duration // no page is asked for before this
	endedAt   time.Duration
	left      int // short files that the present walk has had no room for in the backlog
	overflow  int // and the last one
	lastPaged bool

	doubts map[piece.Owner]*doubt
}

// A doubt is a reason to look at one owner.
type doubt struct {
	since, due time.Duration
	// dropped says that a node has given up a file of it. If that is now short, no absence explains it.
	dropped bool
	// keeps is the ledger's word on which files must stay, if it has given one.
	keeps func(piece.Hash) bool
}

type listing struct {
	Question
	doubts  map[piece.Owner]*doubt // that a look is for
	answers map[*node]Answer
	late    []change // since their nodes answered
}

// Findings are what listings have shown.
type Findings struct {
	Owners []Finding
	// WalkEnded says that each owner with a file on a connected node has been
	// among the findings since the last that said so.
	WalkEnded bool
}

// A Finding is one owner's stock at the site.
type Finding struct {
	Owner piece.Owner
	// Files counts its different files on connected nodes.
	Files int
	// Unjudged says that some of them may never have been held against the ledger.
	// The caller should ask it, and pass on to Judged anything but that all must stay.
	Unjudged bool
}

// wantWalk calls for a walk that has yet to begin, and returns its number.
func (m *Manager) wantWalk() int {
	a := &m.audit
	if a.wanted <= a.ended {
		a.nextPage = m.now + settle
	}
	a.wanted = a.begun + 1
	return a.wanted
}

// Recheck says that changes in the ledger may have been missed, so that every owner is Unjudged again.
func (m *Manager) Recheck() { m.audit.recheck = m.wantWalk() }

// Judged gives the ledger's word on which of an owner's files must stay. The others are deleted (rule 6).
func (m *Manager) Judged(owner piece.Owner, keeps func(piece.Hash) bool) {
	d := m.doubt(owner)
	d.due = m.now
	d.heed(keeps)
}

// heed adds an answer of the ledger's, if there is one. Two may come in either order, and what either has let go may be deleted for good.
func (d *doubt) heed(keeps func(piece.Hash) bool) {
	if other := d.keeps; other == nil {
		d.keeps = keeps
	} else if keeps != nil {
		d.keeps = func(file piece.Hash) bool { return keeps(file) && other(file) }
	}
}

// Finished says that the lead no longer looks after the files of a job.
func (m *Manager) Finished(attempt piece.Owner) { m.doubt(attempt) }

func (m *Manager) doubt(owner piece.Owner) *doubt {
	if m.audit.doubts[owner] == nil {
		m.audit.doubts[owner] = &doubt{since: m.now, due: m.now + settle}
	}
	return m.audit.doubts[owner]
}

func (m *Manager) doubtAfterChange(owner piece.Owner, gained bool) {
	switch d := m.doubt(owner); {
	case !gained:
		d.dropped, d.due = true, min(d.due, m.now+settle/4)
	case !d.dropped && d.keeps == nil:
		d.due = min(m.now+settle, d.since+lookWithin)
	}
}

// advanceAudit concludes the listing if all have answered, and then begins the next.
func (m *Manager) advanceAudit() (found Findings) {
	a := &m.audit
	if l := a.listing; l != nil {
		if slices.ContainsFunc(m.nodes, func(n *node) bool { _, answered := l.answers[n]; return !answered }) {
			return found
		}
		a.listing = nil
		found = m.conclude(l)
	}
	switch {
	case a.wanted > a.ended:
	case m.now >= a.endedAt+walkEvery:
		m.Recheck()
	case a.surveyed < a.ended && len(m.backlog.files) < m.backlog.room/2:
		m.wantWalk()
	}
	// Pages and looks take turns, so that neither starves the other.
	pageIsDue := m.heard && a.wanted > a.ended && m.now >= a.nextPage
	if looking := (!pageIsDue || a.lastPaged) && m.look(); !looking && pageIsDue {
		if a.begun == a.ended {
			a.begun, a.cursor, a.left = a.begun+1, "", 0
		}
		m.list(&listing{Question: Question{After: new(a.cursor)}})
	}
	return found
}

// look begins a listing of the owners whose doubts are due, if there are any.
func (m *Manager) look() bool {
	var owners []piece.Owner
	for owner, d := range m.audit.doubts {
		if m.now >= d.due {
			owners = append(owners, owner)
		}
	}
	if len(owners) == 0 {
		return false
	}
	slices.SortFunc(owners, func(a, b piece.Owner) int {
		return cmp.Or(cmp.Compare(m.audit.doubts[a].due, m.audit.doubts[b].due), cmp.Compare(a, b))
	})
	owners = owners[:min(len(owners), lookAtOnce)]
	slices.Sort(owners)
	l := &listing{Question: Question{Owners: owners}, doubts: map[piece.Owner]*doubt{}}
	for _, owner := range owners {
		l.doubts[owner] = m.audit.doubts[owner]
		delete(m.audit.doubts, owner)
	}
	m.list(l)
	return true
}

func (m *Manager) list(l *listing) {
	a := &m.audit
	a.asked++
	l.Purpose, l.Seq, l.Limit, l.answers = Audit, a.asked, 1+pageFiles/max(len(m.nodes), 1), map[*node]Answer{}
	a.listing, a.lastPaged = l, l.After != nil
	for _, n := range m.nodes {
		m.site.Ask(n.name, l.Question)
	}
}

// A copyOn is one line of a listing.
type copyOn struct {
	piece.File
	node *node
}

type stockOn struct {
	Stock
	node *node
}

// conclude goes through the owners that every node has answered for in full.
func (m *Manager) conclude(l *listing) (found Findings) {
	var last *piece.Owner // of those, unless that is all that were asked for
	stocks, copies := map[piece.Owner][]stockOn{}, 0
	for _, n := range m.nodes {
		answer := l.answers[n]
		copies += answer.Count()
		for i, stock := range answer.Stocks {
			stocks[stock.Owner] = append(stocks[stock.Owner], stockOn{stock, n})
			if answer.More && i == len(answer.Stocks)-1 && (last == nil || stock.Owner < *last) {
				last = &answer.Stocks[i].Owner
			}
		}
	}
	owners := l.Owners
	if l.After != nil {
		owners = slices.Sorted(maps.Keys(stocks))
	}
	suspects := m.unsurveyedAbsences()
	for _, owner := range owners {
		switch d := l.doubts[owner]; {
		case last == nil || owner <= *last:
			found.Owners = append(found.Owners, m.examine(owner, stocks[owner], d, suspects))
		case d != nil: // it did not fit in this listing
			again := m.doubt(owner)
			again.due, again.dropped = d.due, again.dropped || d.dropped
			again.heed(d.keeps)
		}
	}
	for _, c := range l.late {
		// A file may look right only because its listing is from before the change.
		if !m.backlog.apply(c) && !m.site.Running(c.owner) {
			m.doubt(c.owner)
		}
	}
	if l.After != nil {
		found.WalkEnded = m.turnPage(last, copies)
	}
	return found
}

// turnPage reports whether the walk has ended.
func (m *Manager) turnPage(last *piece.Owner, copies int) bool {
	a := &m.audit
	if a.nextPage = m.now + time.Duration(copies)*time.Second/walkRate; last != nil {
		a.cursor = *last
		return false
	}
	a.ended, a.endedAt, a.overflow, a.nextPage = a.begun, m.now, a.left, a.nextPage+settle
	if a.left == 0 {
		a.surveyed = a.ended
	}
	return true
}

// unsurveyedAbsences lists the absent nodes whose files may not all be in the backlog yet. A file that is
// newly found to be short may be one of theirs. It cannot be another absent node's, or an earlier walk
// would have found it. That is how a loss is told from an absence, though nobody has a list of either node's files.
func (m *Manager) unsurveyedAbsences() (absent []*node) {
	for _, n := range m.absent {
		if n.walk > m.audit.surveyed {
			absent = append(absent, n)
		}
	}
	return slices.Clip(absent)
}

// examine counts the copies of each of an owner's files. The doubt is nil in a walk.
func (m *Manager) examine(owner piece.Owner, stocks []stockOn, d *doubt, suspects []*node) Finding {
	found, wanted, running := Finding{Owner: owner}, m.site.Copies(owner), m.site.Running(owner)
	if d != nil && d.dropped {
		suspects = nil
	}
	unneeded := map[*node][]piece.File{}
	var holders []*node
	for copies := sortedCopies(stocks); len(copies) > 0; copies = copies[len(holders):] {
		f := copies[0].File
		holders = holders[:0]
		for i := 0; i < len(copies) && copies[i].Hash == f.Hash; i++ {
			holders = append(holders, copies[i].node)
		}
		f.Size = likeliestSize(copies[:len(holders)])
		if d != nil && d.keeps != nil && !d.keeps(f.Hash) {
			m.backlog.abandon(key{owner, f.Hash})
			for _, n := range holders {
				unneeded[n] = append(unneeded[n], f)
			}
			continue
		}
		found.Files++
		found.Unjudged = found.Unjudged || !slices.ContainsFunc(holders, m.isJudged)
		if !running && staying(holders) != wanted {
			m.enlist(key{owner, f.Hash}, f.Size, holders, suspects)
		}
	}
	for _, n := range m.nodes {
		if len(unneeded) > 0 && unneeded[n] != nil {
			m.site.Release(n.name, owner, unneeded[n])
		}
	}
	if d != nil {
		found.Unjudged = d.keeps == nil && found.Files > 0
	}
	return found
}

// likeliestSize is the size that most copies of a file have, or else the largest. A node that
// restarts takes a copy's size from its disk, so one that was cut short is listed with the wrong one.
func likeliestSize(copies []copyOn) (size int64) {
	most := 0
	for _, c := range copies {
		alike := 0
		for _, other := range copies {
			if other.Size == c.Size {
				alike++
			}
		}
		if alike > most || alike == most && c.Size > size {
			size, most = c.Size, alike
		}
	}
	return size
}

// isJudged reports whether all of a node's files have been held against the ledger. A walk has then seen
// what it came with, a look each file that it has gained since, and the caller has followed the ledger.
func (m *Manager) isJudged(n *node) bool { return max(n.walk, m.audit.recheck) <= m.audit.ended }

func sortedCopies(stocks []stockOn) []copyOn {
	size := 0
	for _, s := range stocks {
		size += len(s.Packed) / packedBytes
	}
	copies := make([]copyOn, 0, size)
	for _, s := range stocks {
		for f := range s.Files() {
			copies = append(copies, copyOn{f, s.node})
		}
	}
	slices.SortFunc(copies, func(a, b copyOn) int {
		if order := bytes.Compare(a.Hash[:], b.Hash[:]); order != 0 {
			return order
		}
		return cmp.Compare(a.node.name, b.node.name)
	})
	// A node that names a file twice still has one copy.
	return slices.CompactFunc(copies, func(a, b copyOn) bool { return a.node == b.node && a.Hash == b.Hash })
}
