package waves

import (
	"slices"
	"time"

	"braid/internal/base/piece"
)

// A long window's earlier dates are best sliced one by one, since each then crosses only once. But where keys recur, that costs
// several cold runs. This file is for a job that has no idle time for so many. Most of its dates go into one block, which costs about
// one cold run, and is made again when the window slides into it. New dates get their own slices, so the block shrinks to nothing.

const (
	// longestWait is how many of its cold runs' lengths such a job may wait for those slices.
	longestWait = 1.5
	// singleDates at the window's old end stay out of the block, so that it serves for one run more than that.
	singleDates = 3
	// leastBlock is the fewest dates that are worth one. Each must also cost leastRecurrence times its share of a cold run.
	leastBlock, leastRecurrence = 4, 1.5
)

// isHurried reports whether a cold run takes over a sixth of the time between runs.
func (d Demand) isHurried() bool { return 6*d.Took > d.Interval }

// Patience is how long the job of this name may wait for the slices of its window's earlier dates.
// Without them it would send the same rows itself, and so keep the links from those slices.
func (h History) Patience(name string, now time.Time) time.Duration {
	for _, d := range h.active(now) {
		if d.Name == name && d.Slides && d.isHurried() && d.Window.To-d.Window.From > d.Step {
			return time.Duration(longestWait * float64(d.Took) * float64(time.Second))
		}
	}
	return 0
}

// isBacklogOf reports whether a cell is an earlier date that has no slice.
func (c *cell) isBacklogOf(d Demand) bool { return c.dated && !c.sliced && d.hadPinned(c.open) }

// join takes an older cell's open units, if one slice of both would serve the same runs.
func (c *cell) join(older *cell, demands []Demand) bool {
	fits := slices.Equal(c.wantedBy, older.wantedBy) && fitsNextRuns([]Unit{c.open[0], older.open[0]}, demands)
	if fits {
		c.open = append(c.open, older.open...)
	}
	return fits
}

// joinSmall joins neighbouring earlier dates that are each too small for a slice, until together they are large enough.
func (h History) joinSmall(cells []*cell, demands []Demand) (joined []*cell) {
	isSmall := func(c *cell) bool {
		_, _, input := summarize(c.open)
		return slices.ContainsFunc(demands, c.isBacklogOf) && h.Guess(input) < LeastBytes
	}
	for _, c := range cells {
		if last := len(joined) - 1; last < 0 || !isSmall(joined[last]) || !isSmall(c) || !joined[last].join(c, demands) {
			joined = append(joined, c)
		}
	}
	return joined
}

// withBlock joins a hurried window's dates that have no slice yet.
// Unless a slice or another job has shown what one date costs, the newest goes ahead alone.
func withBlock(cells []*cell, demands []Demand) []*cell {
	for _, d := range demands {
		var bare []*cell
		var input, sent int64
		for _, c := range cells {
			if c.isBacklogOf(d) {
				bare = append(bare, c)
			} else if len(c.open) == 0 && len(c.slices) <= 1 && !c.running {
				input, sent = input+c.input, sent+c.sent
			}
		}
		if !d.Slides || !d.isHurried() || len(bare) < leastBlock+singleDates || !d.wants(bare[len(bare)-1].open[0]) {
			continue
		}
		var held []*cell
		cost := float32(sent) / float32(max(1, input))
		for _, daily := range demands {
			if daily.Window.To-daily.Window.From == daily.Step {
				cost = max(cost, daily.Cold)
			}
		}
		if cost == 0 && input == 0 {
			if held = bare[1:]; slices.ContainsFunc(cells, func(c *cell) bool { return c.running }) {
				held = bare
			}
		} else if cost > leastRecurrence*d.Cold {
			for _, c := range bare[1 : len(bare)-singleDates] {
				if bare[0].join(c, demands) {
					held = append(held, c)
				}
			}
		}
		return slices.DeleteFunc(cells, func(c *cell) bool { return slices.Contains(held, c) })
	}
	return cells
}

// fitsNextRuns reports whether each job's next run reads all of some units or none.
func fitsNextRuns(units []Unit, demands []Demand) bool {
	return !slices.ContainsFunc(demands, func(d Demand) bool {
		next := d.next(1)
		return slices.ContainsFunc(units, func(u Unit) bool { return next.contains(u.Span) != next.contains(units[0].Span) })
	})
}

// HasBacklog reports whether much of what the next run shares with the last is in no published slice.
func (h History) HasBacklog(units []Unit, have []Slice, now time.Time) bool {
	covered := map[piece.Unit]bool{}
	for _, s := range have {
		for _, u := range s.Units {
			covered[u] = !s.Running
		}
	}
	var shared, open int64
	demands := h.active(now)
	for _, u := range units {
		if slices.ContainsFunc(demands, func(d Demand) bool { return d.wants(u) && u.Since <= d.Pinned }) {
			if shared += u.Bytes; !covered[u.Unit] {
				open += u.Bytes
			}
		}
	}
	return h.Guess(open) >= LeastBytes && 50*open > shared
}
