package schedule

import (
	"cmp"
	"math"
	"slices"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// This file races a task that is far slower than its fellows. While most of a site's slots are idle, as at the
// end of a night, a race costs nothing that another job wants, and so it begins sooner.

// rival picks a free node to race a straggler.
func (d *dispatcher) rival(w *work, free []*lead.Node) *lead.Node {
	if !w.straggles(d.now) && !(d.mostlyIdle && d.lags(w)) {
		return nil
	}
	others := slices.DeleteFunc(slices.Clone(d.untried(w, free)), w.runsOn)
	return cmp.Or(d.idlest(slices.DeleteFunc(slices.Clone(others), d.paces.isSlow), nil), d.idlest(others, nil))
}

// lags reports whether the work's only task is long, and a second one would probably end first: it is
// well over its time, or is on a node that is slow enough to be overtaken.
func (d *dispatcher) lags(w *work) bool {
	usual, known := w.Usual()
	if w.Runs().Len() != 1 || w.Runs().At(0).IsPaused() || !known || usual < worthRacing {
		return false
	}
	r, usual := w.Runs().At(0), max(usual, w.least())
	ran := float64(r.Ran(d.now)) / float64(usual)
	return ran >= idleFactor || d.paces.of(r.Node())-ran >= slowPace
}

// paces has, by node, the logarithm of how many times as long as usual its tasks have lately taken.
type paces map[piece.Node]float64

func (p paces) of(n *lead.Node) float64  { return math.Exp(p[n.Name()]) }
func (p paces) isSlow(n *lead.Node) bool { return p.of(n) >= slowPace }

// learn takes a task that has just succeeded. Each counts for little, since one may simply have had more rows than its fellows.
func (p paces) learn(r *lead.TaskRun, now time.Duration) {
	if !r.Op().Computes() || r.IsAside() {
		return
	}
	if usual, _ := r.Work().Usual(); usual > briefTask {
		ratio := min(max(float64(r.Ran(now))/float64(usual), 1.0/slowFactor), slowFactor)
		p[r.Node().Name()] += (math.Log(ratio) - p[r.Node().Name()]) * newPace
	}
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
