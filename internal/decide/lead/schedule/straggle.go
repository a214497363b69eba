package schedule

import (
	"slices"
	"time"

	"braid/internal/decide/lead"
)

// This file races a task that is far slower than its fellows.

// rival picks a free node to race a straggler.
func (d *dispatcher) rival(w *work, free []*lead.Node) *lead.Node {
	if !w.straggles(d.now) {
		return nil
	}
	return d.idlest(slices.DeleteFunc(slices.Clone(d.untried(w, free)), w.runsOn), nil)
}

// straggles reports whether the work's latest task has taken far longer than its fellows.
func (w *work) straggles(now time.Duration) bool {
	runs := w.Runs()
	if runs.Len() == 0 || runs.Len() >= lead.MostRuns || runs.At(0).IsPaused() {
		return false
	}
	last := runs.At(runs.Len() - 1)
	usual, known := w.Usual()
	if last.Op() == lead.Reuse {
		usual = 0
	} else if !known {
		usual = guessedTime
	}
	return last.Ran(now) >= time.Duration(runs.Len())*(grace+slowFactor*max(usual, w.least()))
}

func (w *work) runsOn(n *lead.Node) bool {
	return w.Runs().Any(func(r *lead.TaskRun) bool { return r.Node() == n })
}

// least is the time that a huge task takes whatever its fellows did. Those that
// end first are the small ones, and would have all the others run three times.
func (w *work) least() time.Duration {
	return time.Duration(w.Bytes()-hugeInput) / hugeRate * time.Second
}
