package driver

// This file begins a job beside the write that submits it, which takes two round trips from most sites. A small job's
// work fits into those. The attempt writes nothing to the ledger until its record has come. See ledger/ahead.go.

import (
	"context"
	"log/slog"
	"math"
	"time"

	"braid/internal/base/codec"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

const (
	aheadMethod = "driver.Ahead"
	// tellWithin is ample for a node of the same site. The submission waits for it.
	tellWithin = 50 * time.Millisecond
	// recordWithin is as long as a node tries to record a job.
	recordWithin = 15 * time.Second
)

// A headStart is what an attempt has that began before its job was recorded.
type headStart struct {
	recorded chan struct{}
	seq      int64  // set before that is closed
	pins     []byte // for order.Orders
}

// BeginAhead tells the lead of this site of a pinned job that is about to be recorded. If that fails, the job begins once it is recorded.
func BeginAhead(ctx context.Context, m *mesh.Mesh, j ledger.Job) {
	if j.Driver != m.Self().Site() || j.Program != (core.Blob{}) {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, tellWithin)
	defer cancel()
	if _, err := mesh.CallLead[ledger.Job, bool](ctx, m, j.Driver, aheadMethod, j); err != nil {
		slog.Debug("begin a job ahead of its record", "job", j.ID, "err", err)
	}
}

func (o *Supervisor) beginAhead(ctx context.Context, j *ledger.Job) (*bool, error) {
	t := o.term.Load()
	if t == nil || mesh.Caller(ctx).Site() != t.self || j.State != ledger.Running {
		return new(false), nil
	}
	// A request that is repeated has a job already.
	if fate, err := o.Ledger.Fate(ctx, j.Attempt); err != nil || fate.Life != ledger.Unknown {
		return new(false), err
	}
	pins, err := codec.Wire.Marshal(ledger.HeadStart{Pin: j.Pin, Regions: j.Regions})
	if err != nil {
		return nil, err
	}
	t.with(func() {
		if t.cases[j.ID] != nil || t.ctx.Err() != nil {
			return
		}
		t.abandon(j.ID)
		a := t.begin(*j, false, &headStart{recorded: make(chan struct{}), pins: pins}, nil)
		t.unrecorded[j.ID] = a
		t.work.Go(a.expire)
	})
	return new(true), nil
}

// expire stops an attempt whose record does not come. It is remembered for as long again, until the sites' last reports to it have passed.
func (a *attempt) expire() {
	t, id := a.term, a.record.ID
	for _, end := range []func(){func() { t.stop(&entry{attempt: a}) }, func() { t.abandon(id) }} {
		select {
		case <-a.ahead.recorded:
			return
		case <-t.ctx.Done():
			return
		case <-time.After(recordWithin):
		}
		t.with(func() {
			if t.unrecorded[id] == a {
				end()
			}
		})
	}
}

// adopt gives a job's entry the attempt that began ahead of it, if the record is of that very attempt and driver.
func (t *term) adopt(e *entry) {
	j, a := e.record, t.unrecorded[e.record.ID]
	if a == nil || j.Attempt != a.record.Attempt || j.Epoch != a.record.Epoch || j.State != ledger.Running || e.inherited {
		t.abandon(j.ID)
		return
	}
	// One that has been stopped is claimed afresh, so that no report to its driver can answer the next.
	if delete(t.unrecorded, j.ID); a.ctx.Err() != nil {
		e.inherited = true
		return
	}
	e.attempt, a.ahead.seq = a, j.Seq
	close(a.ahead.recorded)
	if a.config != nil {
		a.config.Rank.Seq = j.Seq
	}
	a.use(func(d *job.Driver) { d.Rank.Seq = j.Seq })
}

// abandon stops a job's attempt that has no record, if there is one. The sites learn from the ledger what has become of it.
func (t *term) abandon(id tabledb.JobID) {
	t.stop(&entry{attempt: t.unrecorded[id]})
	delete(t.unrecorded, id)
}

// awaitRecord gives the job's record once the ledger has it, or false if the attempt is stopped first.
func (a *attempt) awaitRecord(ctx context.Context) (j ledger.Job, recorded bool) {
	if j = a.record; a.ahead == nil {
		return j, true
	}
	select {
	case <-a.ahead.recorded:
		j.Seq = a.ahead.seq
		return j, true
	case <-ctx.Done():
		return j, false
	}
}

// seq is the job's place among all jobs. Until it is recorded, it goes after those that are. The caller holds the term's lock.
func (a *attempt) seq() int64 {
	switch {
	case a.ahead == nil:
		return a.record.Seq
	case a.ahead.seq == 0:
		return math.MaxInt64
	}
	return a.ahead.seq
}
