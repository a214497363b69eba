package lab

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"

	"braid/internal/lab/scenario"
)

// faults are the events of a night that are not a client's.
type faults struct {
	running sync.WaitGroup
	mu      sync.Mutex
	errs    []error
	begun   []FaultReport
	pending []func() error // ends those whose time had not come when the night was over
}

func ofLinks(e scenario.Event) bool { return e.Link != nil || e.Cut != "" }

func (n *night) startFaults(ctx context.Context) *faults {
	f := new(faults)
	ofNodes := func(e scenario.Event) bool { return !ofLinks(e) && e.Cancel == "" && e.Retry == "" }
	// Work on a disk takes a while, and must not make a link's change late.
	for _, events := range [][]scenario.Event{n.events(ofLinks), n.events(ofNodes)} {
		f.running.Go(func() {
			for _, event := range events {
				if n.until(ctx, event.At) {
					n.inject(ctx, event, f)
				}
			}
		})
	}
	return f
}

func (n *night) inject(ctx context.Context, event scenario.Event, f *faults) {
	kind, target := event.What()
	if kind != scenario.Reshape {
		slog.Info("event", "at", event.At, string(kind), target)
		f.mu.Lock()
		f.begun = append(f.begun, FaultReport{fmt.Sprint(kind, " ", target), secondsSince(n.zero)})
		f.mu.Unlock()
	}
	undo, err := n.cluster.Inject(event)
	if err != nil {
		f.note(fmt.Errorf("%s: %s at %v: %w", kind, target, event.At, err), nil)
	} else if event.For != nil {
		f.running.Go(func() {
			if n.until(ctx, event.At+*event.For) {
				f.note(undo(), nil)
			} else {
				f.note(nil, undo)
			}
		})
	}
}

func (f *faults) note(err error, pending func() error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	f.errs = append(f.errs, err)
	if pending != nil {
		f.pending = append(f.pending, pending)
	}
}

func (f *faults) wait() error {
	f.running.Wait()
	return errors.Join(f.errs...)
}

// endEarly spares the fetch the wait for faults that were going to end.
func (f *faults) endEarly() (err error) {
	for _, undo := range f.pending {
		err = errors.Join(err, undo())
	}
	return err
}
