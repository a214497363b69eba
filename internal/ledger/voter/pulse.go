package voter

// This file keeps a node from vouching for a member that has stopped, as one does whose process is paused.
// Silence is counted in the node's own beats, so that a pause of the whole machine is not held against the member.

import (
	"context"
	"errors"
	"sync/atomic"

	"braid/internal/base/ctxtime"
)

const (
	// A member that has not reported for silentBeats no longer counts as serving. A sound one reports at every beat.
	silentBeats = 5
	// A process that has not even answered Ping for stoppedBeats is ended, and started again.
	stoppedBeats = 10
)

var errStopped = errors.New("the member's process does not answer")

// Ping needs nothing of etcd, which may rightly be busy for minutes with a large database.
func (c *Control) Ping(struct{}, *Report) error { return nil }

// keepPulse returns when the context ends, or once it has ended a child that does not answer.
func (t *tenure) keepPulse(ctx context.Context, child *process) error {
	var unanswered atomic.Int32
	for ; ctx.Err() == nil; ctxtime.Sleep(ctx, reportEvery) {
		t.set(func() { t.unreported++ })
		switch beats := unanswered.Add(1); {
		case beats == 1:
			go func() { // even sending may block, if the pipe is full
				if _, err := child.call(ctx, "Ping", struct{}{}); err == nil {
					unanswered.Store(0)
				}
			}()
		case beats > stoppedBeats:
			t.log.Warn("ledger: ending this node's member", "err", errStopped)
			child.stop()
			return errStopped
		}
	}
	return ctx.Err()
}
