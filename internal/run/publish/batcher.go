package publish

// This file merges a busy site's loads before they are published. It runs beside the table's worker, so no seal or barrier waits for it.

import (
	"context"
	"errors"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

const mergeLimit = time.Minute

// A batcher belongs to one table's worker.
type batcher struct {
	term *term
	// begun is the last position that it has begun to merge, and done the last that it has merged or failed to.
	begun piece.Position
	done  atomic.Int64
	// waiting is of the first load that it has yet to merge, and idle of the last.
	waiting, idle spell[piece.Position]
	resumed       bool
}

// resume goes on from the batches that an earlier lead has left.
func (b *batcher) resume(ctx context.Context, table string) (err error) {
	if !b.resumed {
		b.begun, err = b.term.Ledger.Log.Publishing.Merged(ctx, table)
		b.done.Store(int64(b.begun))
		b.resumed = err == nil
	}
	return err
}

// see begins to merge the loads that have waited long enough, unless it is still merging earlier ones.
func (b *batcher) see(s sitelog.Standing) {
	var first, last piece.Position
	loads := s.Tail.After(max(b.begun, s.Grant.Published))
	if len(loads) > 0 {
		first, last = loads[0].Positions.First, loads[len(loads)-1].Positions.Last
	}
	mostMembers := b.term.Ledger.Log.Publishing.BatchLoads
	waited, idled := b.waiting.see(first), b.idle.see(last)
	isDue := waited >= sitelog.PublishedWithin || idled >= s.Lull() || len(loads) >= mostMembers
	if !isDue || piece.Position(b.done.Load()) < b.begun {
		return
	}
	loads = loads[:min(len(loads), mostMembers)]
	upTo := loads[len(loads)-1].Positions.Last
	b.begun = upTo
	b.term.running.Go(func() {
		defer b.term.wake(s.Tail.ID)
		defer b.done.Store(int64(upTo))
		if err := b.merge(s.Tail.ID, loads); err != nil && !errors.Is(err, core.ErrChanged) && b.term.ctx.Err() == nil {
			slog.Warn("publish: merge small loads; they will be published one by one", "table", s.Tail.Name, "err", err)
		}
	})
}

// keepSeeing goes on merging until it is stopped. A round at a dark site waits for the ledger for half a minute, in which several batches may fill.
func (b *batcher) keepSeeing(ctx context.Context, table string) (stop func()) {
	ctx, cancel := context.WithCancel(ctx)
	var seeing sync.WaitGroup
	seeing.Go(func() {
		for ctxtime.Sleep(ctx, lookEvery) {
			if s, err := b.term.Ledger.Log.Publishing.Read(ctx, table); err == nil {
				b.see(s)
			}
		}
	})
	return func() {
		cancel()
		seeing.Wait()
	}
}

func (b *batcher) merge(table string, loads []tabledb.Load) error {
	ctx, cancel := context.WithTimeout(b.term.ctx, mergeLimit)
	defer cancel()
	book, judged := b.term.Ledger, int64(0)
	for _, load := range loads {
		judged = max(judged, load.Judged)
	}
	h, err := tabledb.Publications{Ledger: &book.TableDB}.Table(ctx, table, judged)
	if err != nil {
		return err
	}
	for _, alike := range tabledb.Alike(h, loads) {
		if len(alike) < 2 {
			continue
		} else if failed := book.Log.Batches().Make(ctx, b.term.Splice, h, alike); failed != nil {
			err = errors.Join(err, failed)
		} else {
			slog.Info("merged small loads into a batch", "table", h.Name, "loads", len(alike))
		}
	}
	return err
}
