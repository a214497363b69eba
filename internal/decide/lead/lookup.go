package lead

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/replica"
)

// This file brings synced files into the catalog when they are wanted, and takes them out again.
//
// The catalog has every unsynced file. A site keeps far too many synced ones for that, so a node
// says nothing of those when it connects. It tells of each later change, and answers questions. Once an
// owner has been listed by every connected node, the catalog is therefore right about it for as
// long as it keeps it, and all jobs that read the owner share the one listing.
//
// That a file is not in the catalog means nothing until every connected node has answered a question
// that covers it. Questions are numbered, and each node answers them in order, so one number says
// how far all have come. A node that joins is asked all that is still wanted, under the latest number.

type lookups struct {
	lead    *Lead
	sent    uint64           // the number of the last question
	next    replica.Question // has yet to be sent
	waiting []lookup

	uses     map[piece.Owner]*use          // each owner that may have synced files in the catalog
	reads    map[piece.Owner][]piece.Owner // by attempt, the owners that it keeps there
	tidiedAt time.Duration
}

type use struct {
	question uint64 // that lists all its files, or 0
	jobs     int
	at       time.Duration // it was last wanted or heard of
}

// A lookup waits for the answers to a question.
type lookup struct {
	question uint64
	since    time.Duration
	files    []piece.Hash // that must be found, for it to end without all answers
	byHash   bool
	then     func()
}

func (s *lookups) use(owner piece.Owner) *use {
	if s.uses[owner] == nil {
		s.uses[owner] = &use{}
	}
	s.uses[owner].at = s.lead.now
	return s.uses[owner]
}

// list has an owner's files listed unless they have been, and returns the question that does so.
func (s *lookups) list(owner piece.Owner) uint64 {
	u := s.use(owner)
	if u.question == 0 {
		u.question, s.next.Owners = s.sent+1, append(s.next.Owners, owner)
	}
	return u.question
}

// pin is list, and keeps the owner in the catalog until the attempt has ended.
func (s *lookups) pin(attempt, owner piece.Owner) uint64 {
	s.use(owner).jobs++
	s.reads[attempt] = append(s.reads[attempt], owner)
	return s.list(owner)
}

// pinSplits returns the question after which all holders of the splits are known, and
// whether each has one in the catalog already, as it has just after it was loaded.
func (s *lookups) pinSplits(attempt piece.Owner, splits [][]piece.Split) (question uint64, found bool) {
	pinned, found := map[piece.Owner]bool{}, true
	for _, side := range splits {
		for _, split := range side {
			if split.InPlace() {
				continue
			}
			if found = found && s.lead.catalog.files[split.Hash] != nil; !pinned[split.Owner] {
				pinned[split.Owner], question = true, max(question, s.pin(attempt, split.Owner))
			}
		}
	}
	return question, found
}

func (s *lookups) unpin(attempt piece.Owner) {
	for _, owner := range s.reads[attempt] {
		s.use(owner).jobs--
	}
	delete(s.reads, attempt)
}

// isListed reports whether the catalog has all of an owner's files that connected nodes have.
func (s *lookups) isListed(owner piece.Owner) bool {
	u := s.uses[owner]
	return u != nil && u.question > 0 && u.question <= s.lead.catalog.answered
}

// await calls back when the question has been answered, which may be now.
func (s *lookups) await(w lookup) {
	if w.since = s.lead.now; w.question <= s.lead.catalog.answered {
		w.then()
	} else {
		s.waiting = append(s.waiting, w)
	}
}

// find has files brought into the catalog, and calls back when they are. It asks
// for all that the owners have, if any are given, or else for each file by its hash.
func (s *lookups) find(owners []piece.Owner, files []piece.Hash, then func()) {
	w := lookup{files: files, byHash: len(owners) == 0, then: then}
	for _, owner := range owners {
		w.question = max(w.question, s.list(owner))
	}
	for _, hash := range files {
		if w.byHash && !slices.ContainsFunc(s.lead.catalog.files[hash], func(h holder) bool { return s.isListed(h.owner) }) {
			w.question, s.next.Files = s.sent+1, append(s.next.Files, hash)
		}
	}
	s.await(w)
}

// Locate calls back with the connected nodes that hold each file, now or in a later decision.
// If owners has one for each file, only the copies that are synced for it count, since another owner's go when that one
// does. That costs a listing of each owner, which is kept for a while. Without any, every node is sent every hash that the catalog cannot answer for.
func (l *Lead) Locate(owners []piece.Owner, files []piece.Hash, then func(holders [][]piece.Node)) {
	l.lookups.find(slices.Compact(slices.Clone(owners)), files, func() {
		holders := make([][]piece.Node, len(files))
		for i, hash := range files {
			if holders[i] = names(l.catalog.holders(hash)); i < len(owners) {
				holders[i] = names(l.catalog.keepers(holdKey{owners[i], hash}))
			}
		}
		then(holders)
	})
}

// joined asks a new node everything that the others have been asked, and that still matters.
func (s *lookups) joined(n *Node) {
	q := replica.Question{Purpose: replica.Lookup, Seq: s.sent}
	for owner, u := range s.uses {
		if u.question > 0 && u.question <= s.sent {
			q.Owners = append(q.Owners, owner)
		}
	}
	slices.Sort(q.Owners)
	for _, w := range s.waiting {
		if w.byHash {
			q.Files = append(q.Files, w.files...)
		}
	}
	if n.answered = s.sent; len(q.Owners)+len(q.Files) > 0 {
		n.answered, s.lead.catalog.answered = 0, 0
		n.directive.Questions = append(n.directive.Questions, q)
	}
}

func (s *lookups) hear(n *Node, a replica.Answer) {
	for _, stock := range a.Stocks {
		for f := range stock.Files() {
			s.lead.gain(n, Hold{Owner: stock.Owner, File: f, Durable: true})
		}
	}
	n.answered = max(n.answered, min(a.Seq, s.sent))
}

// advance ends the lookups that can end. It comes first in a decision.
func (s *lookups) advance() {
	l, was, answered := s.lead, s.lead.catalog.answered, s.sent
	for _, n := range l.nodes {
		answered = min(answered, n.answered)
	}
	l.catalog.answered = answered
	for _, a := range l.attempts {
		a.dirty = a.dirty || slices.ContainsFunc(a.stages, func(st *Stage) bool { return was < st.listing && st.listing <= answered })
	}
	isMissing := func(hash piece.Hash) bool { return l.catalog.files[hash] == nil }
	waiting := s.waiting
	s.waiting = nil
	for _, w := range waiting {
		if w.question <= answered || l.now >= w.since+lookupPatience && !slices.ContainsFunc(w.files, isMissing) {
			w.then()
		} else {
			s.waiting = append(s.waiting, w)
		}
	}
	if l.now >= s.tidiedAt+time.Second {
		s.tidy()
	}
}

// send asks all nodes one question for everything that has been wanted since the last.
func (s *lookups) send() {
	if len(s.next.Owners)+len(s.next.Files) == 0 {
		return
	}
	s.sent++
	s.next.Purpose, s.next.Seq = replica.Lookup, s.sent
	slices.Sort(s.next.Owners)
	for _, n := range s.lead.nodes {
		n.directive.Questions = append(n.directive.Questions, s.next)
	}
	s.next = replica.Question{}
}

// tidy takes the owners that nobody uses out of the catalog, the longest unused first.
func (s *lookups) tidy() {
	l, before := s.lead, s.lead.now
	s.tidiedAt = l.now
	if len(s.waiting) > 0 {
		before = s.waiting[0].since // what was heard since may be part of its answer
	}
	var idle []piece.Owner
	files := 0
	for _, owner := range slices.Sorted(maps.Keys(s.uses)) {
		// An attempt that has labels may be about to get its orders from a new driver.
		if _, labelled := l.catalog.labels[owner]; s.uses[owner].jobs == 0 && !labelled {
			idle, files = append(idle, owner), files+len(l.catalog.owners[owner])
		}
	}
	slices.SortStableFunc(idle, func(a, b piece.Owner) int { return cmp.Compare(s.uses[a].at, s.uses[b].at) })
	for _, owner := range idle {
		if at := s.uses[owner].at; at >= before || files < mostIdle && l.now < at+keepIdle {
			return
		}
		files -= len(l.catalog.owners[owner])
		for hash := range l.catalog.owners[owner] {
			for _, n := range l.catalog.keepers(holdKey{owner, hash}) {
				l.drop(n, holdKey{owner, hash})
			}
		}
		delete(s.uses, owner)
	}
}
