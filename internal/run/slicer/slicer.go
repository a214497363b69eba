// Package slicer makes slices ahead of the jobs that will read them, as package waves decides (docs/slices.md).
//
// Every site's lead records what its own jobs have read or wait for (learn.go, waiting.go). The lead of the first site that
// is in reach begins and drops the slices of all series (tend.go). Two of those at once only waste a write, since
// the ledger refuses a unit that is already in a slice. Nothing here can change a job's answer.
package slicer

import (
	"context"
	"log/slog"
	"sync"
	"time"

	"braid/internal/base/codec"
	"braid/internal/base/ctxtime"
	"braid/internal/decide/waves"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/mesh"
	"braid/internal/run/driver"
	"braid/internal/storage/keep"
)

const (
	// restFactor keeps each duty to a tenth of a core, however many series and loads there are.
	restFactor = 10
	// lookWithin ends a look that a cut-off site could never finish.
	lookWithin = time.Minute
	// mostUnlearned finished jobs may wait for the ledger. Any more are passed over, and are learned from their next run.
	mostUnlearned, learners = 256, 4
)

// Config is what a slicer needs of its node.
type Config struct {
	Mesh   *mesh.Mesh
	Ledger *ledger.Ledger
	Pool   *kernel.Pool
}

// A Slicer is a node's readiness to make slices.
type Slicer struct {
	Config
	// Waiting is driver.Supervisor's. It must be set before Run.
	Waiting  func() (jobs []ledger.Job, linksBind bool)
	finished chan driver.Finished
	uses     useNotes
}

// New returns one that does nothing until it is run.
func New(c Config) *Slicer {
	return &Slicer{Config: c, finished: make(chan driver.Finished, mostUnlearned)}
}

// Finished takes note of a job that this site has published. It never waits.
func (s *Slicer) Finished(f driver.Finished) {
	select {
	case s.finished <- f:
	default:
	}
}

// Run does a lead's duties until the context ends.
func (s *Slicer) Run(ctx context.Context) {
	var duties sync.WaitGroup
	defer duties.Wait()
	duties.Go(func() { s.repeat(ctx, "tend the series", (&tender{Slicer: s}).tend) })
	duties.Go(func() { s.repeat(ctx, "record the use of keys", s.recordUses) })
	duties.Go(func() { s.repeat(ctx, "look at the jobs that wait", (&waiters{Slicer: s}).look) })
	duties.Go(func() { s.repeat(ctx, "list attached tables", (&lister{Slicer: s}).list) })
	for range learners {
		duties.Go(func() {
			for {
				select {
				case <-ctx.Done():
					return
				case f := <-s.finished:
					s.ifAllowed(ctx, "learn from a job", func(ctx context.Context, p keep.Policy) error { return s.learn(ctx, p, f) })
				}
			}
		})
	}
}

// repeat runs a duty, which says how long to pause before the next time.
func (s *Slicer) repeat(ctx context.Context, name string, duty func(context.Context, keep.Policy) (time.Duration, error)) {
	for pause := idlePause; ctx.Err() == nil; {
		ctxtime.Sleep(ctx, pause)
		pause = idlePause
		s.ifAllowed(ctx, name, func(ctx context.Context, p keep.Policy) (err error) {
			pause, err = duty(ctx, p)
			return err
		})
	}
}

// ifAllowed takes a step unless the policy has turned slices off. A failure costs only time, so it is no warning.
func (s *Slicer) ifAllowed(ctx context.Context, name string, step func(context.Context, keep.Policy) error) {
	limited, cancel := context.WithTimeout(ctx, lookWithin)
	defer cancel()
	policy, err := keep.ReadPolicy(limited, s.Ledger.Local())
	if err == nil && !policy.SlicesOff() {
		err = step(limited, policy)
	}
	if err != nil && ctx.Err() == nil {
		slog.Info("slices: "+name, "err", err)
	}
}

// historyOf takes notes that cannot be read for none, and the series is then learned again.
func historyOf(series ledger.Series) (h waves.History) {
	if codec.Canonical.Unmarshal(series.Notes, &h) != nil {
		return waves.History{}
	}
	return h
}

// note changes a series' history, and with it the reason that `braid explain` gives for having no slices.
func note(series *ledger.Series, now time.Time, change func(waves.History) waves.History) {
	h := change(historyOf(*series))
	series.Notes, _ = codec.Canonical.Marshal(h) // it has only numbers and text
	if series.Copy == nil {
		series.Stopped = h.WhyNone(now)
	}
}
