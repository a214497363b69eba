package plan_test

import (
	"slices"
	"strings"
	"testing"

	"braid/internal/piece"
)

// The night's tables are never larger in this test, but the planner is told that they are, and that each
// stage has seen as much more. So a plan that is as good at every size does the same work at every size.
func TestNoJobHasACliffUpToFullSize(t *testing.T) {
	t.Parallel()
	// Ten times the data may cost twelve times the work.
	const mostGrowth = 1.2
	all := benchmarks(t)
	night := all[slices.IndexFunc(all, func(b benchmark) bool { return b.Name == "night" })]
	w := night.world(t)
	for name, query := range night.Jobs {
		// These have as many groups at any size, but a run enlarges all that it sees.
		if strings.HasPrefix(name, "small") {
			continue
		}
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var before *run
			for _, scale := range []int64{1, 14, 140, 1400, 8400} {
				r := w.newRun(t, 1, scale*benchmarkShrink)
				r.steady = true
				r.verify(t, query, false)
				r.checkSplit(t)
				t.Logf("scale %d: work %.0f, %d bytes sent, in %q", scale, r.work(), r.sent, r.steps)
				if before != nil && r.work() > mostGrowth*before.work() {
					t.Errorf("the work for the same rows grew from %.0f in %q to %.0f in %q, at scale %d", before.work(), before.steps, r.work(), r.steps, scale)
				}
				before = r
			}
		})
	}
}

// work estimates what a run's plans would cost at their size, divided by its scale. The unit is a row that
// is shuffled. Stages that were mapped and then dropped count too, unless
// that was for a hot key, which a driver sees in the first batches.
func (r *run) work() (work float64) {
	// To scan a row, or to put one of a broadcast into a task's hash table, takes about a tenth as long.
	const scanCost, buildCost, rowsPerTask = 0.1, 0.1, 500e3
	for id, m := range r.mapped {
		if r.parts[id] == nil && slices.ContainsFunc(r.query.Observed[id].Sides, piece.ObservedSide.Skewed) {
			continue
		}
		for i, side := range m.stage.Sides {
			read := float64(r.inputRows(side))
			work += scanCost*read + float64(r.query.Observed[id].Sides[i].Rows)
			for _, whole := range side.Wholes {
				if r.mapped[whole].stage.Filter == nil {
					work += buildCost * float64(r.query.Observed[whole].Rows) * read / rowsPerTask
				}
			}
		}
	}
	return work / float64(r.scale)
}

func (r *run) inputRows(side piece.Side) (rows int64) {
	if side.Scan == nil {
		return r.query.Observed[side.From].Rows
	}
	for _, split := range slices.Concat(r.splits[side.Scan.Table]...) {
		rows += split.Rows * r.scale
	}
	return rows
}
