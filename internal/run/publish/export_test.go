package publish

import (
	"context"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/sitelog"
)

// TrimLater trims as a worker does that saw the grant long ago, and has seen the jobs without a cut for some time.
func TrimLater(ctx context.Context, l *ledger.Ledger, s sitelog.Standing, uncutFor time.Duration) error {
	w := worker{Config: Config{Ledger: l}, table: s.Tail.ID, marks: []mark{{Grant: s.Grant}}}
	if _, err := w.heldSpans(ctx, s); err != nil {
		return err
	}
	for name, since := range w.uncut {
		w.uncut[name] = since.Add(-uncutFor)
	}
	return w.trim(ctx, s)
}
