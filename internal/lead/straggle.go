package lead

import (
	"slices"
	"time"
)

// This file races a task that is far slower than its fellows. Either run is as
// good as the other, and the loser is stopped once its work is wanted no more.

const (
	mostRuns = 3 // of one piece of work at once
	// grace keeps a hiccup from making a straggler of a very short task.
	grace = 1500 * time.Millisecond
)

// rival picks a free node to race a straggler.
func (l *Lead) rival(w work, free []*node) *node {
	if !w.straggles(l.now) {
		return nil
	}
	return l.idlest(slices.DeleteFunc(slices.Clone(free), w.tries.runsOn), nil)
}

// straggles reports whether the work's latest task has taken far longer than its fellows.
func (w work) straggles(now time.Duration) bool {
	runs := w.tries.runs
	if len(runs) == 0 || len(runs) >= mostRuns || runs[0].paused {
		return false
	}
	last, usual := runs[len(runs)-1], w.stage.took[w.key.op].usual()
	if last.op == Reuse {
		usual = 0
	}
	return last.ran(now) >= time.Duration(len(runs))*(grace+3*max(usual, w.least()))
}

func (t *tries) runsOn(n *node) bool {
	return slices.ContainsFunc(t.runs, func(r *run) bool { return r.node == n })
}

// least is the time that a huge task takes whatever its fellows did. Those that
// end first are the small ones, and would have all the others run three times.
func (w work) least() time.Duration {
	const huge, rate = 64 << 20, 16 << 20
	return time.Duration(w.bytes()-huge) / rate * time.Second
}

// times has how long the latest few tasks of one sort took.
type times struct {
	latest []time.Duration
	median time.Duration
}

func (t *times) add(took time.Duration) {
	const kept = 15
	t.latest = append(t.latest[max(0, len(t.latest)+1-kept):], took)
	t.median = slices.Sorted(slices.Values(t.latest))[len(t.latest)/2]
}

// usual is a guess until one has ended.
func (t *times) usual() time.Duration {
	if len(t.latest) == 0 {
		return 3 * time.Second
	}
	return t.median
}
