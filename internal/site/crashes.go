package site

// This file keeps a bug in package lead from ending the site's nodes one after another, as each takes the lead and meets it.
//
// The decider is pure, so after a panic it can be thrown away. The term ends and its streams break, as if the node
// had died, and the next begins from what nodes and drivers report. A job whose own work keeps panicking is failed.

import (
	"context"
	"fmt"
	"log/slog"
	"runtime/debug"
	"time"

	"braid/internal/lead"
	"braid/internal/order"
	"braid/internal/piece"
)

// PanicMessage is in the log for each panic that a lead has survived.
const PanicMessage = "the site's lead panicked"

const (
	// panicLimit is how often one attempt may make a lead panic. Fewer might be chance.
	panicLimit = 3
	// panicPause comes before the next term, so that a bug which no job can be blamed for does not fill the log.
	panicPause = time.Second
	failLimit  = 5 * time.Second
)

// A mishap is a panic that has ended a term.
type mishap struct {
	cause   any
	attempt piece.Owner // whose work it was in, if that is known
	epoch   int64
}

// Lead runs the site until the context ends.
func (o *Office) Lead(ctx context.Context) {
	panics := map[piece.Owner]int{}
	for m := o.serveTerm(ctx); m != nil && ctx.Err() == nil; m = o.serveTerm(ctx) {
		if panics[m.attempt]++; m.attempt != "" && panics[m.attempt] >= panicLimit {
			o.failFor(ctx, m)
		}
		pause(ctx, panicPause)
	}
}

// failFor tries once. If the ledger does not hear, the job will cause another panic.
func (o *Office) failFor(ctx context.Context, m *mishap) {
	ctx, cancel := context.WithTimeout(ctx, failLimit)
	defer cancel()
	reason := fmt.Sprintf("it keeps crashing the lead of its site, last with panic: %.200v, at %s. This is a bug in braid: please report it, with that node's log", m.cause, o.mesh.Self())
	if _, err := o.ledger.Fail(ctx, m.attempt, m.epoch, reason); err != nil {
		slog.Warn("fail a job that crashes the lead", "attempt", m.attempt, "err", err)
	}
}

// use is the only way to call the decider, and does nothing once that has panicked. The caller holds mu.
// The orders, if there are any, are those that the work obeys.
func (t *term) use(orders *order.Orders, work func()) {
	if t.mishap != nil {
		return
	}
	defer func() {
		cause := recover()
		if cause == nil {
			return
		}
		m := &mishap{cause: cause}
		if m.attempt, m.epoch = lead.BusyWith(t.decider); m.attempt == "" && orders != nil {
			m.attempt, m.epoch = orders.Attempt, orders.Epoch
		}
		t.mishap = m
		t.end()
		slog.Error(PanicMessage, "attempt", m.attempt, "panic", cause, "stack", string(debug.Stack()))
	}()
	work()
}
