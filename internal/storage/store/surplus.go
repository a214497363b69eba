package store

// This file deletes a site's copies of files that it may be asked to hold again.
//
// Any other deletion is of something that the ledger has given up for good, so it does not matter how
// late it is carried out. This one must never take a copy that has been made or confirmed since the ledger
// changed its mind. So it goes in three steps:
//
//  1. Each holder marks its holds with a ticket. Making or confirming a hold takes the mark away, and so does a restart.
//  2. The caller reads the ledger, by a read that cannot be stale.
//  3. If that says that the site must not hold a file, each holder deletes it, provided that it still has the mark.
//
// Say that a node confirms its copy after the ledger has asked for the file again, and a deletion comes later still. If
// that deletion's step 2 came after the ledger's change, it does not include the file. If it came before, so did
// its step 1, and the confirmation has taken the mark away. No clock is used, and any step may be delayed for ever.

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"

	"braid/internal/base/piece"
	"braid/internal/mesh"
)

const markMethod, deleteMarkedMethod = "store.Mark", "store.DeleteMarked"

// A marking names some of an owner's holds on one node.
type marking struct {
	Owner  piece.Owner
	Files  []piece.Hash
	Ticket uint64 `cbor:",omitempty"`
}

// DeleteSurplus deletes those of an owner's files that unwanted lists from the nodes of this site that hold them.
// It reports whether any node held any for that owner. One that is slow holds up the others for longPatience at most.
func DeleteSurplus(ctx context.Context, m *mesh.Mesh, owner piece.Owner, held map[piece.Node][]piece.Hash, unwanted func(context.Context) ([]piece.Hash, error)) (found bool, err error) {
	markings := map[piece.Node]marking{}
	for node, files := range held {
		markings[node] = marking{Owner: owner, Files: files}
	}
	markings, unmarked := callEach(ctx, m, markMethod, markings)
	if maps.DeleteFunc(markings, func(_ piece.Node, marked marking) bool { return len(marked.Files) == 0 }); len(markings) == 0 {
		return false, unmarked
	}
	files, err := unwanted(ctx)
	if err != nil {
		return true, err
	}
	isUnwanted := map[piece.Hash]bool{}
	for _, hash := range files {
		isUnwanted[hash] = true
	}
	for node, marked := range markings {
		marked.Files = slices.DeleteFunc(marked.Files, func(hash piece.Hash) bool { return !isUnwanted[hash] })
		markings[node] = marked
	}
	_, err = callEach(ctx, m, deleteMarkedMethod, markings)
	return true, errors.Join(unmarked, err)
}

// callEach returns the answers of the nodes that gave one.
func callEach(ctx context.Context, m *mesh.Mesh, method string, asked map[piece.Node]marking) (answers map[piece.Node]marking, failed error) {
	ctx, cancel := context.WithTimeout(ctx, longPatience)
	defer cancel()
	answers = map[piece.Node]marking{}
	var mu sync.Mutex
	var asking sync.WaitGroup
	for node, question := range asked {
		asking.Go(func() {
			answer, err := mesh.Call[marking, marking](ctx, m, node, method, &question)
			mu.Lock()
			defer mu.Unlock()
			if err != nil {
				failed = errors.Join(failed, fmt.Errorf("delete surplus copies at %s: %w", node, err))
			} else {
				answers[node] = *answer
			}
		})
	}
	asking.Wait()
	return answers, failed
}

func serveSurplus(m *mesh.Mesh, s *Store) {
	serve := func(method string, step func(*marking) error) {
		mesh.Serve(m, method, func(ctx context.Context, q *marking) (*marking, error) {
			if caller := mesh.Caller(ctx); caller.Site() != m.Self().Site() {
				return nil, fmt.Errorf("%s may have files deleted only inside its own site", caller)
			}
			return q, step(q)
		})
	}
	serve(markMethod, s.mark)
	serve(deleteMarkedMethod, s.deleteMarked)
}

// mark leaves in the marking the files that it has marked. It chooses the ticket itself,
// so that a request which arrives twice cannot bring an old mark back.
func (s *Store) mark(q *marking) error {
	q.Ticket = rand.Uint64() | 1
	s.mu.Lock()
	defer s.mu.Unlock()
	q.Files = slices.DeleteFunc(q.Files, func(hash piece.Hash) bool { return !s.owned[q.Owner][hash].Durable })
	for _, hash := range q.Files {
		s.marks[holdName{q.Owner, hash}] = q.Ticket
	}
	return nil
}

func (s *Store) deleteMarked(q *marking) (err error) {
	for _, hash := range q.Files {
		unlock := s.lock(hash)
		s.mu.Lock()
		ticket, marked := s.marks[holdName{q.Owner, hash}]
		s.mu.Unlock()
		if marked && ticket == q.Ticket {
			err = errors.Join(err, s.end(q.Owner, hash))
		}
		unlock()
	}
	return err
}

// A holdName is what tells one hold from another.
type holdName struct {
	owner piece.Owner
	hash  piece.Hash
}
