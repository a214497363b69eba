package waves

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/base/piece"
)

const (
	// LeastBytes is the least traffic that is worth a slice, whose job has records, orders and samples of its own.
	LeastBytes = 128 << 10
	// mostRunning slices of a series keep the links busy while one of them waits for round trips.
	mostRunning = 6
	// mostCost is how many times their cold traffic the waves of one cell may send. Keys that are in every load reach that early.
	mostCost = 2.5
	// slicedTwice is what a slice sends of its rows, over what a job does, since the slice has them at two sites.
	slicedTwice = 2
	// mostInCell bounds the slices of a window that only grows. Beyond it, the smaller ones are made again as one.
	mostInCell = 32
)

// A Unit is one that the table has now.
type Unit struct {
	piece.Unit
	Span
	Site  piece.Site
	Bytes int64
	// Since is the table's first version with it, and Arrived is when that was.
	Since   int64
	Arrived time.Time
	// Sealed says that its site has sealed its whole date.
	Sealed bool
}

// A Slice is one of the series, published or still running.
type Slice struct {
	Units   []piece.Unit
	Running bool
	Sent    int64
	// Astray says that a copy's slice would serve better if it were made again.
	Astray bool
}

// A Wave is a slice to begin.
type Wave struct {
	Units []piece.Unit
	// Bytes guesses what it will send.
	Bytes int64
}

// Decisions are for the caller to carry out, the drops first.
type Decisions struct {
	Drop  []int // places in the list of slices
	Begin []Wave
	// Rest names the jobs, by their last runs, that would send more with the series' slices than without. See History.Resting.
	Rest []string
}

// A cell has the units that every expected run reads all of or none of. So any slice within a cell fits every such run.
type cell struct {
	cellKey
	open   []Unit // in no slice
	slices []int
	// sliced also counts a slice of several cells, which slices does not.
	sliced, running bool
	wantedBy        []int // demands
	// input is the bytes of all its units, and sent is what its slices have cost.
	input, sent int64
}

// A cellKey has the latest edge of a window at or before a cell's units.
type cellKey struct {
	dated bool
	edge  int64
}

// Plan decides what to do about a series now. The table's units must be in their order of arrival.
func (h History) Plan(units []Unit, have []Slice, now time.Time) (out Decisions) {
	demands := h.active(now)
	cells, cellOf := divide(demands, units)
	out.Drop = assign(have, units, cellOf, demands)
	cells = h.joinSmall(cells, demands)
	places, pace := mostRunning, paceOf(demands, units, now)
	for _, s := range have {
		if s.Running {
			places--
		}
	}
	for i, c := range cells {
		out.Rest = append(out.Rest, pace.spoiledBy(c)...)
		if len(c.slices) > mostInCell && pace.forecasts[c.wantedBy[0]].early {
			slices.SortStableFunc(c.slices, func(a, b int) int { return len(have[b].Units) - len(have[a].Units) })
			out.Drop = append(out.Drop, c.slices[mostInCell/2:]...)
		}
		// The newest cell always has a place, since its waves cannot be put off.
		if wave := h.waveOf(c.open); wave.Bytes >= LeastBytes && pace.isDue(c) && !c.running && (places > 0 || i == 0) {
			out.Begin, places = append(out.Begin, wave), places-1
		}
	}
	return out
}

// TooLate is for while the job of this name runs. It lists the running slices that were for this run alone.
// The job sends their rows itself, so they would only take links from it. A rerun in the middle of the day leaves all alone.
func (h History) TooLate(name string, units []Unit, have []Slice, now time.Time) (late []int) {
	demands := h.active(now)
	own := slices.IndexFunc(demands, func(d Demand) bool { return name != "" && d.Name == name })
	if own < 0 || !demands[own].forecast(units, now).imminent {
		return nil
	}
	demands[own].Window = demands[own].next(1)
	_, wanted := divide(demands, units)
	for i, s := range have {
		if s.Running && !slices.ContainsFunc(s.Units, func(u piece.Unit) bool { return wanted[u] != nil }) {
			late = append(late, i)
		}
	}
	return late
}

// assign gives each cell its slices and its open units. It returns the slices that no run will read.
func assign(have []Slice, units []Unit, cellOf map[piece.Unit]*cell, demands []Demand) (useless []int) {
	byName, covered := make(map[piece.Unit]*Unit, len(units)), map[piece.Unit]bool{}
	for i, u := range units {
		byName[u.Unit] = &units[i]
	}
	for i, s := range have {
		var own []Unit
		within := map[*cell]bool{}
		for _, u := range s.Units {
			if within[cellOf[u]] = true; byName[u] != nil {
				own = append(own, *byName[u])
			}
		}
		span, _, _ := summarize(own)
		// A slice that the last run could read is kept for a rerun, unless it is in the way of one that the next run needs.
		forRerun := len(within) == 1 && slices.ContainsFunc(demands, func(d Demand) bool { return d.Window.contains(span) })
		if len(own) < len(s.Units) || within[nil] && !forRerun || len(within) > 1 && !fitsNextRuns(own, demands) {
			useless = append(useless, i)
			continue
		}
		for _, u := range s.Units {
			covered[u] = true
		}
		delete(within, nil)
		for c := range within {
			c.sliced, c.running, c.sent = true, c.running || s.Running, c.sent+s.Sent/int64(len(within))
			if len(within) == 1 {
				c.slices = append(c.slices, i)
			}
		}
	}
	for _, u := range units {
		if c := cellOf[u.Unit]; c != nil && !covered[u.Unit] {
			c.open = append(c.open, u)
		}
	}
	return useless
}

// divide finds the cell of each unit that some expected run reads. The newest cells come first, since they serve longest.
func divide(demands []Demand, units []Unit) ([]*cell, map[piece.Unit]*cell) {
	byKey, cellOf := map[cellKey]*cell{}, map[piece.Unit]*cell{}
	for _, u := range units {
		key, cut := cellKey{dated: u.isDated()}, false
		var wantedBy []int
		for i, d := range demands {
			if d.wants(u) {
				wantedBy = append(wantedBy, i)
			}
			if u.isDated() {
				edge := d.edgeBefore(u.To)
				key.edge, cut = max(key.edge, edge), cut || edge > u.From
			}
		}
		if len(wantedBy) == 0 {
			continue
		}
		if cut { // one job's edge runs through it, and another reads it whole
			key.edge = u.To - 1
		}
		if byKey[key] == nil {
			byKey[key] = &cell{cellKey: key, wantedBy: wantedBy}
		}
		cellOf[u.Unit] = byKey[key]
		byKey[key].input += u.Bytes
	}
	return slices.SortedFunc(maps.Values(byKey), func(a, b *cell) int { return cmp.Compare(b.edge, a.edge) }), cellOf
}

// next gives the window of the run that is so many after the last.
func (d Demand) next(runs int64) Span {
	window := Span{d.Window.From, d.Window.To + runs*d.Step}
	if d.Slides {
		window.From += runs * d.Step
	}
	return window
}

// wants reports whether one of the next few runs will read a unit. Tomorrow's loads may come before tonight's run has.
func (d Demand) wants(u Unit) bool {
	if !u.isDated() {
		return d.Undated
	}
	for runs := int64(1); runs < patience; runs++ {
		if d.next(runs).contains(u.Span) {
			return true
		}
	}
	return false
}

// edgeBefore gives the last time before this one at which a future window begins or ends, or 0.
func (d Demand) edgeBefore(t int64) int64 {
	last := func(first, step int64) int64 {
		if first >= t {
			return 0
		} else if step == 0 {
			return first
		}
		return first + (t-1-first)/step*step
	}
	next := d.next(1)
	return max(last(next.From, next.From-d.Window.From), last(next.To, d.Step))
}

// A pace has what decides when a wave is due.
type pace struct {
	demands   []Demand
	forecasts []forecast
	// passed is the time that every site which is still loading has got beyond.
	passed  int64
	loading rhythm
	now     time.Time
}

func paceOf(demands []Demand, units []Unit, now time.Time) pace {
	p := pace{demands: demands, loading: rhythmOf(units, nil, now), now: now}
	for _, d := range demands {
		p.forecasts = append(p.forecasts, d.forecast(units, now))
	}
	newest := map[piece.Site]int64{}
	for _, u := range units {
		if slices.ContainsFunc(demands, func(d Demand) bool { return u.Since > d.PinnedBefore }) {
			newest[u.Site] = max(newest[u.Site], u.From)
		}
	}
	if len(newest) > 0 {
		p.passed = slices.Min(slices.Collect(maps.Values(newest)))
	}
	return p
}

// hadPinned reports whether the last run had all of some units.
func (d Demand) hadPinned(units []Unit) bool {
	return !d.Waiting && len(units) > 0 && units[len(units)-1].Since <= d.Pinned
}

// isDue reports whether a cell's open units are as large as all that is still to come. So each wave takes half of what is
// left, and a key that is in every one of 24 loads crosses five times. A cell that will get no more is due at once.
func (p pace) isDue(c *cell) (due bool) {
	span, _, _ := summarize(c.open)
	for _, i := range c.wantedBy {
		d, f := p.demands[i], p.forecasts[i]
		var settled int64
		for _, u := range c.open {
			if !u.Arrived.After(f.settled) {
				settled += u.Bytes
			}
		}
		past := d.hadPinned(c.open) || c.dated && d.Step > 0 && span.To <= d.Window.To
		complete := c.dated && slices.ContainsFunc(p.demands, func(d Demand) bool { return d.edgeBefore(p.passed+1) >= span.To })
		isLast := f.imminent || span.To == d.next(1).To && p.loading.isDusk(c.open, p.now)
		due = due || past || !isLast && !c.isWasteful(d, f) && (complete || settled > 0 && settled >= f.toCome)
	}
	return due
}

func (c *cell) isWasteful(d Demand, f forecast) bool {
	return d.Cold > 0 && !d.Waiting && float32(c.sent) > mostCost*d.Cold*float32(c.input+f.toCome)
}

// spoiledBy lists the jobs for which a cell's waves have stopped so early that its other rows, at the same cost, outweigh a cold run.
// A job's plan for slices may do without a filter, and send far more of each row than its usual plan does.
func (p pace) spoiledBy(c *cell) (jobs []string) {
	_, _, open := summarize(c.open)
	for _, i := range c.wantedBy {
		d, f := p.demands[i], p.forecasts[i]
		left := float32(c.sent) / slicedTwice / float32(max(1, c.input-open)) * float32(open+f.toCome)
		isOneCell := d.Window.To-d.Window.From <= d.Step
		if isOneCell && c.isWasteful(d, f) && !c.running && left > d.Cold*float32(c.input+f.toCome) {
			jobs = append(jobs, d.Job)
		}
	}
	return jobs
}

func (h History) waveOf(units []Unit) (wave Wave) {
	var input int64
	for _, u := range units {
		wave.Units, input = append(wave.Units, u.Unit), input+u.Bytes
	}
	wave.Bytes = h.Guess(input)
	return wave
}
