package site

// This file deletes the site's copies of outputs that the ledger has given up as surplus. The sweep
// finds them. The decider has no part in it, since its releases are never fenced (store/surplus.go).

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/storage/store"
)

// surplusLimit bounds one output's turn, which waits for nodes twice and for the ledger once.
const surplusLimit = time.Minute

func (s *sweeper) noteSurplus(attempt piece.Owner, files []piece.Hash) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.surplus[attempt] = files
	wake(s.unwanted)
}

// deleteSurplus goes on with an output until no node has any of those files. A repair that
// was under way may have made another copy, and confirming one spares it.
func (t *leadership) deleteSurplus() {
	for {
		select {
		case <-t.ctx.Done():
			return
		case <-t.sweeper.unwanted:
		}
		t.sweeper.mu.Lock()
		outputs := maps.Clone(t.sweeper.surplus)
		clear(t.sweeper.surplus)
		t.sweeper.mu.Unlock()
		for attempt, files := range outputs {
			held, err := t.deleteCopies(attempt, files)
			if err != nil && t.ctx.Err() == nil && !errors.Is(err, core.ErrNotFound) { // which means dropped meanwhile
				slog.Warn("delete surplus copies of an output; will try again", "owner", attempt, "err", err)
			}
			if held || err != nil {
				t.sweeper.askAfter(attempt, sweepEvery)
			}
		}
	}
}

// deleteCopies reports whether any node held one of the files.
func (t *leadership) deleteCopies(attempt piece.Owner, files []piece.Hash) (held bool, err error) {
	ctx, cancel := context.WithTimeout(t.ctx, surplusLimit)
	defer cancel()
	holders, err := LocateOwned(ctx, t.mesh, t.mesh.Self().Site(), map[piece.Owner][]piece.Hash{attempt: files})
	if err != nil {
		return false, err
	}
	byNode := map[piece.Node][]piece.Hash{}
	for hash, nodes := range holders {
		for _, node := range nodes {
			byNode[node] = append(byNode[node], hash)
		}
	}
	id, _ := tabledb.JobOf(attempt)
	return store.DeleteSurplus(ctx, t.mesh, attempt, byNode, func(ctx context.Context) ([]piece.Hash, error) { return t.ledger.Copies().Surplus(ctx, id) })
}
