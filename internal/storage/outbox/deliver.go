package outbox

// This file writes a node's notices to the ledger.

import (
	"cmp"
	"context"
	"errors"
	"log/slog"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"braid/internal/ledger/core"
)

// Run writes the notices to the ledger whenever it can, until the context ends. Jobs wait for them, so no table waits for another's backlog to end.
func (o *Outbox) Run(ctx context.Context) {
	var spreading sync.WaitGroup
	defer spreading.Wait()
	spreading.Go(func() { o.spread(ctx) })
	spreading.Go(func() { o.tendPointers(ctx) })
	spreading.Go(func() { o.catchUp(ctx) })
	busy, done := map[string]bool{}, make(chan string)
	defer func() {
		for range busy {
			<-done
		}
	}()
	for again := time.Tick(RetryEvery); ; {
		select {
		case <-ctx.Done():
			return
		case table := <-done:
			delete(busy, table)
		case <-again:
			for _, table := range o.ownBacklog().Tables {
				if busy[table] {
					continue
				}
				busy[table] = true
				go func() {
					if err := o.deliverEach(ctx, batchesOf(o.waiting(table))); err != nil {
						slog.Debug("loaders' notices are still kept", "table", table, "err", err)
					}
					done <- table
				}()
			}
		}
	}
}

// waiting lists the notices of some tables, or of all. The oldest command comes first, and of its notices the
// latest stage, so that a command which has ended never shows as open.
func (o *Outbox) waiting(tables ...string) (waiting []PendingNotice) {
	o.mu.Lock()
	for _, pendingNotice := range o.pendingNotices {
		if len(tables) == 0 || slices.Contains(tables, strings.ToLower(pendingNotice.Table)) {
			waiting = append(waiting, pendingNotice.now())
		}
	}
	o.mu.Unlock()
	slices.SortFunc(waiting, func(a, b PendingNotice) int {
		return cmp.Or(cmp.Compare(a.Announcement, b.Announcement), int(b.Stage-a.Stage))
	})
	return waiting
}

// batchesOf divides a table's notices by their users, and then by batchBytes.
func batchesOf(waiting []PendingNotice) (batches [][]PendingNotice) {
	type sender struct {
		user          string
		administrator bool
	}
	filling, sizes := map[sender]int{}, map[sender]int{}
	for _, n := range waiting {
		from := sender{n.User, n.Administrator}
		if _, begun := filling[from]; !begun || sizes[from]+n.size > batchBytes {
			filling[from], sizes[from], batches = len(batches), 0, append(batches, nil)
		}
		batches[filling[from]], sizes[from] = append(batches[filling[from]], n), sizes[from]+n.size
	}
	return batches
}

// deliverEach passes over a batch that fails, unless the ledger is out of reach.
func (o *Outbox) deliverEach(ctx context.Context, batches [][]PendingNotice) (failed error) {
	for _, batch := range batches {
		if ctx.Err() == nil && !errors.Is(failed, core.ErrUnavailable) {
			failed = errors.Join(failed, o.deliver(ctx, batch))
		}
	}
	return failed
}

// deliver halves a batch that the ledger refuses, so that one bad notice holds up no other.
func (o *Outbox) deliver(ctx context.Context, batch []PendingNotice) error {
	switch err := o.recordInTurn(ctx, batch); {
	case err == nil:
	case !errors.As(err, new(Refusal)):
		return err
	case len(batch) > 1:
		return o.deliverEach(ctx, [][]PendingNotice{batch[:len(batch)/2], batch[len(batch)/2:]})
	default:
		slog.Warn("a loader's notice is refused", "table", batch[0].Table, "user", batch[0].User, "err", err)
	}
	o.mu.Lock()
	o.delivered[strings.ToLower(batch[0].Table)] = true
	for _, pendingNotice := range batch {
		delete(o.pendingNotices, pendingNotice.fileName())
		delete(o.scarce, pendingNotice.fileName())
	}
	o.mu.Unlock()
	var left error
	for _, pendingNotice := range batch {
		left = cmp.Or(os.Remove(pendingNotice.path), left) // or else it is delivered again after a restart, to no effect
	}
	return left
}

func (o *Outbox) recordInTurn(ctx context.Context, batch []PendingNotice) error {
	select {
	case o.delivering <- struct{}{}:
		defer func() { <-o.delivering }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := context.WithTimeout(ctx, recordLimit)
	defer cancel()
	return o.record(ctx, batch)
}

func pause(ctx context.Context) bool {
	select {
	case <-ctx.Done():
	case <-time.After(RetryEvery):
	}
	return ctx.Err() == nil
}
