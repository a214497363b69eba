package job

import (
	"fmt"
	"slices"

	"braid/internal/order"
	"braid/internal/piece"
	"braid/internal/sample"
)

// lay cuts a stage into groups as soon as enough is known of its keys, names each
// share's run as its map ends, and starts again if a rerun differs.
func (d *Driver) lay(st *stage) {
	if st.feed == nil || !st.underWay() {
		return
	}
	if st.layout != nil && st.layout.Open == 0 {
		return
	}
	defer d.settle()
	open := st.unsampled()
	if open == 0 {
		d.observeSides(st)
	} else {
		d.foreseeSkew(st, open)
	}
	switch {
	case d.planIsStale():
	case st.layout == nil && (open == 0 || d.ripe(st, open)):
		d.cut(st, open)
	case st.layout != nil && open != st.layout.Open:
		d.name(st, open)
	}
}

// unsampled is the shares whose run cannot be named yet.
func (st *stage) unsampled() (open piece.Cover) {
	for i, sh := range st.shares {
		named := st.layout != nil && !st.layout.Open.Contains(piece.Share(i))
		if !named && (!sh.mapped() || sh.sample == nil) {
			open |= piece.Share(i)
		}
	}
	return open
}

func (st *stage) lackSample() (shares piece.Cover) {
	for i, sh := range st.shares {
		if sh.sample == nil {
			shares |= piece.Share(i)
		}
	}
	return shares
}

// observeSides has the plan made again with the stage's whole sample, once.
func (d *Driver) observeSides(st *stage) {
	if _, seen := d.observed[st.spec.ID]; seen && !d.foreseen[st.spec.ID] {
		return
	}
	sides := sample.Observe(len(st.spec.Sides), st.samples(0))
	// A lone rollup leaves the planner no choice to think over, unless it took it for small.
	if d.foreseen[st.spec.ID] || len(d.stages) > 1 || st.spec.Single || len(sides) > 1 || len(sides) == 1 && len(sides[0].Hot) > 0 {
		delete(d.foreseen, st.spec.ID)
		d.observe(st, piece.Observed{Sides: sides})
	}
}

// foreseeSkew tells the planner of a hot key as soon as every open share has given a
// glimpse, for the rest of the map would be wasted if the stage is then dropped. If
// it is kept, the planner is told again when all is mapped.
func (d *Driver) foreseeSkew(st *stage, open piece.Cover) {
	if _, seen := d.observed[st.spec.ID]; seen || st.layout != nil || st.spec.Single || d.glimpsed[st.spec.ID] {
		return
	}
	samples := make([]sample.Share, len(st.shares))
	for i, sh := range st.shares {
		if samples[i] = sh.sample; open.Contains(piece.Share(i)) {
			samples[i] = sh.glimpse
		}
		if samples[i] == nil {
			return
		}
	}
	d.glimpsed[st.spec.ID] = true
	if sides := sample.Observe(len(st.spec.Sides), samples); slices.ContainsFunc(sides, piece.ObservedSide.Skewed) {
		d.foreseen[st.spec.ID] = true
		d.observe(st, piece.Observed{Sides: sides})
	}
}

// cut makes the stage's first layout, in which some shares may be open.
func (d *Driver) cut(st *stage, open piece.Cover) {
	samples := st.samples(open)
	layout := &order.Layout{Stage: st.spec.ID, Feed: st.feed.ID, Open: open, Overlaps: sample.Overlaps(st.spec, samples)}
	layout.Bounds = d.bounds(st, samples)
	held := sample.Held(samples, layout.Bounds)
	for i, sh := range st.shares {
		guide, column, batches := held, i, sh.Batches
		if open.Contains(piece.Share(i)) {
			// Its sample is another site's, and its own keys may crowd into any range. So its bands
			// go by all shares' bytes, and are not made as large as its many batches would call for.
			const finer = 4
			guide, column, batches = totals(held), 0, batches/finer
		}
		edges := bands(samples[i].Mapped(), batches, d.Atlas.bulletin(st.feed.Sites[i]).Slots, guide, column)
		layout.Runs = append(layout.Runs, sh.Run)
		layout.Bands = append(layout.Bands, edges)
	}
	layout.ID = piece.Name(layout.Feed, layout.Bounds, layout.Bands)
	d.setLayout(st, layout, held)
}

// totals adds up each group's bytes, as if one share held them all.
func totals(held [][]int64) [][]int64 {
	sums := make([][]int64, len(held))
	for g, group := range held {
		sums[g] = []int64{0}
		for _, h := range group {
			sums[g][0] += h
		}
	}
	return sums
}

// name closes the shares that have been mapped since, unless their samples show
// that the layout was cut amiss. Then all that was done under it is given up.
func (d *Driver) name(st *stage, open piece.Cover) {
	layout, samples := *st.layout, st.samples(open)
	held := sample.Held(samples, layout.Bounds)
	// A driver that has taken over may lack the samples that the stage was cut by, and cannot judge it without.
	if st.lackSample()&^open == 0 && d.amiss(st, samples, held) {
		d.unlay(st)
		return
	}
	layout.Runs = slices.Clone(layout.Runs)
	for i := range (layout.Open &^ open).Shares() {
		layout.Runs[i] = st.shares[i].Run
	}
	layout.Open, layout.Overlaps = open, sample.Overlaps(st.spec, samples)
	st.layout = &layout
	st.sizes.revise(&layout, st.groups, held)
	d.tellAll(func(o *order.Orders) { o.Layouts = append(o.Layouts, &layout) })
}

// amiss reports whether some group is far larger than any would be if the stage were cut now.
func (d *Driver) amiss(st *stage, samples []sample.Share, held [][]int64) bool {
	const beyondChance = 6
	largest := func(held [][]int64) (most int64) {
		for _, group := range totals(held) {
			most = max(most, group[0])
		}
		return most
	}
	return largest(held) > beyondChance*max(sample.Smallest, largest(sample.Held(samples, d.bounds(st, samples))))
}

// layAgain names the new run if a share that was named has been mapped
// anew, with a different result.
func (d *Driver) layAgain(st *stage) {
	runs := slices.Clone(st.layout.Runs)
	for i, sh := range st.shares {
		if sh.mapped() && !st.layout.Open.Contains(piece.Share(i)) {
			runs[i] = sh.Run
		}
	}
	if slices.Equal(runs, st.layout.Runs) {
		return
	}
	layout := *st.layout
	layout.Runs, layout.Again = runs, true
	var guesses [][]int64
	for _, g := range st.groups {
		guesses = append(guesses, g.guess)
	}
	d.unlay(st)
	d.setLayout(st, &layout, guesses)
}

// setLayout takes the bytes that each share is expected to hold of each group.
func (d *Driver) setLayout(st *stage, layout *order.Layout, guesses [][]int64) {
	st.layout, st.sizes = layout, newSizes(layout, st.spec)
	for i := range layout.Groups() {
		st.groups = append(st.groups, newGroup(i, len(d.sites), guesses[i]))
	}
	st.touchAll()
	d.tellAll(func(o *order.Orders) { o.Layouts = append(o.Layouts, layout) })
}

// checkReruns fails a program that maps the same rows to different lines. SQL
// may have several right answers; a program's author should know of it.
func (d *Driver) checkReruns(st *stage) {
	for _, sh := range st.shares {
		if st.spec.Program == nil || !sh.mapped() {
			continue
		}
		if sh.firstRun == nil {
			sh.firstRun = new(sh.Run)
		} else if *sh.firstRun != sh.Run {
			d.out.Fail = fickle("mapper or combiner", d.sites[sh.site].name)
		}
	}
}

func fickle(step string, site piece.Site) string {
	return fmt.Sprintf("the %s answered differently on a rerun at %s; it must not depend on chance or the clock", step, site)
}
