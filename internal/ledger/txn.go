package ledger

import (
	"context"

	"braid/internal/ledger/kv"
)

// A txn is one try at a read or a change, with the node's caches at hand.
type txn struct {
	*Ledger
	*kv.Txn
	// rewritten counts the bytes of the loads' records that putPartitions has written, and amended has what it has left for the head.
	rewritten int
	amended   []amendment
}

// view runs a read.
func view[T any](ctx context.Context, l *Ledger, read func(*txn) (T, error)) (T, error) {
	return kv.View(ctx, l.store, func(t *kv.Txn) (T, error) { return read(&txn{Ledger: l, Txn: t}) })
}

// update runs a change as kv.Store.Update does, unless the context's call has been answered or overtaken.
func (l *Ledger) update(ctx context.Context, change func(*txn) error) error {
	return l.store.Update(ctx, func(raw *kv.Txn) error {
		t := &txn{Ledger: l, Txn: raw}
		if err := change(t); err != nil {
			return err
		}
		t.Writes = withChanges(t.Writes)
		return t.fenceCall()
	})
}
