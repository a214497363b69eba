// Package publish runs at each site's lead, and decides when the site's log is written to the ledger.
//
// Jobs read unpublished loads through their cuts, so nothing here decides an answer, and two leads at once do no harm (rule 7).
// What waits for it is the gate of a job, a barrier, and the listings of tables.
package publish

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"braid/internal/base/ctxtime"
	"braid/internal/ledger"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// Config is what a node lends to its publisher.
type Config struct {
	Ledger *ledger.Ledger
	// Splice writes the splits of a batch.
	Splice tabledb.Splicer
}

// A term is one unbroken spell as the lead.
type term struct {
	Config
	ctx     context.Context
	running sync.WaitGroup

	mu sync.Mutex
	// woken has a channel for each table that has a worker.
	woken map[string]chan struct{}
}

// Run publishes until the context ends.
func (c Config) Run(ctx context.Context) {
	t := &term{Config: c, ctx: ctx, woken: map[string]chan struct{}{}}
	defer t.running.Wait()
	for _, follow := range []func() error{t.followLog, t.followGrants} {
		t.running.Go(func() {
			for ; ctx.Err() == nil; ctxtime.Sleep(ctx, kv.RewatchPause) {
				if err := follow(); err != nil && ctx.Err() == nil {
					slog.Warn("publish: look for new loads", "err", err)
				}
			}
		})
	}
}

func (t *term) followLog() error {
	changed, at, err := t.Ledger.Log.Changes(t.ctx)
	if err != nil {
		return err
	}
	for table := range changed {
		t.wake(table)
	}
	t.Ledger.Log.Follow(t.ctx, "", at, func(table string) bool {
		t.wake(table)
		return false
	})
	return nil
}

func (t *term) followGrants() error { return t.Ledger.Log.FollowGrants(t.ctx, t.wake) }

// wake has a table's worker look again, and starts one if there is none.
func (t *term) wake(table string) {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.woken[table] == nil {
		woken := make(chan struct{}, 1)
		t.woken[table] = woken
		t.running.Go(func() { t.work(&worker{Config: t.Config, table: table, batcher: &batcher{term: t}}, woken) })
	}
	select {
	case t.woken[table] <- struct{}{}:
	default:
	}
}

// work has a table looked at whenever it changes or its worker wants to, and ends with the term.
func (t *term) work(w *worker, woken <-chan struct{}) {
	for again := (<-chan time.Time)(nil); ; {
		select {
		case <-t.ctx.Done():
			return
		case <-woken:
		case <-again:
		}
		wait, err := w.round(t.ctx)
		if err != nil && t.ctx.Err() == nil {
			slog.Warn("publish: report this site's loads to the ledger; will try again", "table", w.name, "err", err)
			wait = retryAfter
		}
		if again = nil; wait > 0 {
			again = time.After(wait)
		}
		if err != nil && !t.Ledger.Log.InReach() { // each round goes through the whole tail
			ctxtime.Sleep(t.ctx, retryAfter)
		} else if err != nil || w.isBusy {
			ctxtime.Sleep(t.ctx, busyRest)
		}
	}
}
