package ledger

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"golang.org/x/sync/errgroup"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

const (
	// movedAtOnce bounds the bytes of the new records in one write. The old loads' records are as large again, and the
	// ledger's other writes wait while all of them cross a link.
	movedAtOnce = 128 << 10
	// listsCopiedAtOnce counts loads.
	listsCopiedAtOnce = 16
)

// A Move is a load with just the partitions that its site has yet to hand to an heir.
type Move struct {
	Table string
	Load  tabledb.Load
}

// MovesFrom lists what a site must hand over: its rows of each table, and those that only a job's pin still has. Attached files cannot be moved.
func (l *Ledger) MovesFrom(ctx context.Context, site piece.Site) ([]Move, error) {
	return view(ctx, l, func(t *txn) (moves []Move, err error) {
		all, err := t.PeekHistories(kv.PassOverNone)
		if err != nil {
			return nil, err
		}
		open, err := t.openJobs(kv.PassOverNone)
		for _, h := range all {
			for _, load := range h.ToMove(h.CommittedAt(site), pinnedVersions(h, open...)) {
				if !load.IsAttached() {
					moves = append(moves, Move{h.Name, load})
				}
			}
		}
		return moves, err
	})
}

// LeftToMove reads a load with just the partitions that MovesFrom would now give.
func (l *Ledger) LeftToMove(ctx context.Context, id piece.Owner) (tabledb.Load, error) {
	table, _ := tabledb.ParseLoad(id)
	return view(ctx, l, func(t *txn) (tabledb.Load, error) {
		h, err := t.History(table)
		if err != nil {
			return tabledb.Load{}, err
		}
		return leftToMove(h, id, func() ([]int64, error) { return t.versionsInUse(h) })
	})
}

// leftToMove need not guard the pins, since no new one can have rows that have left the table.
func leftToMove(h tabledb.History, id piece.Owner, versionsInUse func() ([]int64, error)) (load tabledb.Load, err error) {
	load, _ = h.Load(id)
	var versions []int64
	if slices.ContainsFunc(load.Partitions, tabledb.Partition.HasEnded) {
		if versions, err = versionsInUse(); err != nil {
			return load, err
		}
	}
	if due := h.ToMove([]tabledb.Load{load}, versions); len(due) > 0 && load.Since != 0 {
		return due[0], nil
	}
	return load, fmt.Errorf("the move of %s is %w: its rows have been moved or dropped", id, core.ErrFenced)
}

// A Handover gives the rows of a load to one that BeginMoves has opened.
type Handover struct {
	From tabledb.Load
	To   piece.Owner
}

// A stagedMove is a handover whose lists have been copied. It ends when a write has committed it, or with an error.
type stagedMove struct {
	Handover
	sources tabledb.SourceDraft
	err     error
}

// CommitMoves commits handovers within one table, many in each write, and gives an error or nil for each. A handover is never
// spread over two writes, so every version of the table has each row once. The old load's splits must be safely held for the new,
// at this node's site. Partitions that were dropped meanwhile stay dropped, and go along only if a job has pinned them.
func (l *Ledger) CommitMoves(ctx context.Context, handovers []Handover) []error {
	moves := make([]*stagedMove, len(handovers))
	var copying errgroup.Group
	copying.SetLimit(listsCopiedAtOnce)
	for i, handover := range handovers {
		m := &stagedMove{Handover: handover}
		moves[i] = m
		copying.Go(func() (err error) {
			if m.sources, err = l.copyLists(ctx, m.From, m.To); err != nil {
				m.err = fmt.Errorf("copy the lists of %s: %w", m.From.ID, err)
			}
			return nil
		})
	}
	_ = copying.Wait() // none fails
	for left := slices.DeleteFunc(slices.Clone(moves), func(m *stagedMove) bool { return m.err != nil }); len(left) > 0; {
		var ended int
		if err := l.update(ctx, func(t *txn) (err error) {
			ended, err = t.commitMoves(left)
			return err
		}); err != nil {
			for _, m := range left {
				m.err = err
			}
			break
		}
		left = left[ended:]
	}
	errs := make([]error, len(moves))
	for i, m := range moves {
		errs[i] = m.err
	}
	return errs
}

// copyLists stores a load's lists for another load at this node's site.
func (l *Ledger) copyLists(ctx context.Context, from tabledb.Load, to piece.Owner) (draft tabledb.SourceDraft, err error) {
	_, lists, err := l.Lists().Stored(ctx, from)
	if err != nil {
		return draft, err
	}
	if _, err := tabledb.InParallel(ctx, lists, func(ctx context.Context, file piece.File) (none struct{}, err error) {
		data, err := l.Files.Get(ctx, from.ID, file, from.Site)
		if err != nil {
			return none, err
		}
		return none, l.Files.Replacing().Put(ctx, to, data)
	}); err != nil {
		return draft, err
	}
	var sources []tabledb.Source
	if err := tabledb.DecodeSources(ctx, &l.TableDB, from, kv.ToRewrite{Into: &sources}); err != nil {
		return draft, err
	}
	draft = tabledb.DraftSources(to, sources)
	return draft, draft.Secure(ctx, l.Files.Replacing())
}

// commitMoves commits or refuses the first few moves, and says how many.
func (t *txn) commitMoves(moves []*stagedMove) (ended int, err error) {
	h, err := t.History(tabledb.TableOfLoad(moves[0].From.ID))
	if err != nil {
		return 0, err
	}
	versionsInUse := sync.OnceValues(func() ([]int64, error) { return t.versionsInUse(h) })
	changed, sites, bytes := map[piece.Owner]bool{}, map[piece.Site]bool{}, 0
	for _, m := range moves {
		// A second move of one load waits for the next write, which sees the first.
		if bytes >= movedAtOnce || changed[m.From.ID] || changed[m.To] {
			break
		}
		ended++
		if open, _ := h.Load(m.To); open.Since != 0 {
			m.err = nil
			continue
		}
		var moved tabledb.Load
		if moved, m.err = m.successor(h, versionsInUse); errors.Is(m.err, core.ErrFenced) {
			continue
		} else if m.err != nil {
			return 0, m.err
		}
		old, _ := h.Load(m.From.ID)
		changed[old.ID], changed[m.To], sites[old.Site] = true, true, true
		before := len(t.Writes)
		t.PutCommitted(h.Id, moved)
		t.Writes = append(t.Writes, m.sources.Writes()...)
		for _, write := range t.Writes[before:] {
			bytes += len(write.ValueBytes())
		}
	}
	if len(changed) > 0 {
		t.Advance(t.endMoved(h, changed, sites))
	}
	return ended, nil
}

// successor is the record that commits a move.
func (m *stagedMove) successor(h tabledb.History, versionsInUse func() ([]int64, error)) (tabledb.Load, error) {
	open, found := h.Load(m.To)
	old, _ := h.Load(m.From.ID)
	moved, err := leftToMove(h, m.From.ID, versionsInUse)
	if err != nil {
		return moved, err
	}
	for i := range moved.Partitions {
		moved.Partitions[i].Replaced = nil
	}
	if !found || slices.ContainsFunc(moved.Partitions, func(p tabledb.Partition) bool { return !m.From.Has(p.Name) }) {
		return moved, fmt.Errorf("the move of %s is %w: it was given up, or its partitions have changed", old.ID, core.ErrFenced)
	}
	moved.First, moved.Was = old.FirstVersion(), old.LineOfIDs()
	if old.Site != old.Origin() && !slices.Contains(old.HeldBy, old.Site) {
		moved.HeldBy = append(slices.Clip(old.HeldBy), old.Site)
	}
	moved.ID, moved.Site, moved.Since, moved.Splits, moved.Sources = m.To, open.Site, h.Version+1, m.From.Splits, m.sources.SourceList
	return moved, nil
}

// endMoved takes the moved loads of some sites out of the table, and gives the head to write.
// Rows that were replaced at those sites cannot come back, since those that replaced them may now be elsewhere.
func (t *txn) endMoved(h tabledb.History, moved map[piece.Owner]bool, sites map[piece.Site]bool) tabledb.Head {
	for load := range h.All {
		if sites[load.Site] || sites[load.Origin()] {
			t.Rewrite(load, func(p tabledb.Partition) tabledb.Partition {
				if h.Head, p.Replaced = h.WithReleased(load, p), nil; moved[load.ID] && p.Until == 0 {
					p.Until = h.Version + 1
				}
				return p
			})
		}
	}
	return h.Head
}
