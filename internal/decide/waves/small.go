package waves

import "slices"

// A window's earlier dates are sliced one by one, since each then crosses only once. This file joins those that are too small for that.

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

// fitsNextRuns reports whether each job's next run reads all of some units or none.
func fitsNextRuns(units []Unit, demands []Demand) bool {
	return !slices.ContainsFunc(demands, func(d Demand) bool {
		next := d.next(1)
		return slices.ContainsFunc(units, func(u Unit) bool { return next.contains(u.Span) != next.contains(units[0].Span) })
	})
}
