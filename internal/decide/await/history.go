package await

// This file has what one site has shown of a table's periods.

import (
	"slices"
	"sort"
	"time"

	"braid/internal/base/partition"
	"braid/internal/base/period"
)

// A history is one site's periods.
type history struct {
	Site
	// loaded are the periods of which it has rows, the oldest first.
	loaded []period.Period
	// active are those that it has loaded or sealed, and signs those and the Empty ones. Both are sorted, and leave out strays.
	active, signs []period.Period
	// earliest is the start of its first sign, even of a stray.
	earliest time.Time
	// starts and ends are those of the times that its rows stand for, each sorted.
	starts, ends []time.Time
	seals        []period.Period
	// sealedLabels are the seals that name labels beside their date, as in a table that is sealed by day and region.
	sealedLabels []labelled
	// skipped are those of Site.Skipped that are periods of this calendar, and that it has not made good since.
	skipped []period.Period
	labels  []string
	gaps    []gap
	// dates and parts say how its rows came: by day, and by their own periods.
	dates, parts []arrival
	// daily says that it has several days, and one period of each, as when it exports at its own midnight.
	daily bool
	// lead is how far ahead of UTC its latest hours have ended when they were loaded, if any had not even begun then.
	lead time.Duration
}

func (c *Calendar) historyOf(site Site, periods map[string]period.Period, labels labeller) history {
	h := history{Site: site}
	var partitions []labelled
	for _, name := range site.Loaded {
		if p, ok := periods[name]; ok {
			h.loaded, h.labels = append(h.loaded, p), append(h.labels, p.Labels)
			if terms := labels.of(name, c.columns); len(terms) > 0 {
				partitions = append(partitions, labelled{p, terms})
			}
		}
	}
	h.loaded, h.seals = sortedSet(h.loaded), c.parseAll(site.Sealed)
	for _, name := range site.Sealed {
		if terms := labels.of(name, c.columns); len(terms) > 0 {
			if p, ok := c.columns.Parse(name); ok {
				h.sealedLabels = append(h.sealedLabels, labelled{p, terms})
			}
		}
	}
	h.active = sortedSet(slices.Concat(h.loaded, h.seals))
	if h.signs = sortedSet(slices.Concat(h.active, c.parseAll(site.Empty))); len(h.signs) > 0 {
		h.earliest = h.signs[0].Start
	}
	for _, p := range c.parseAll(site.Lacking) {
		h.labels = append(h.labels, p.Labels)
	}
	h.labels = slices.Compact(slices.Sorted(slices.Values(h.labels)))
	h.findCover()
	h.dates, h.parts = arrivalsBy(site.Deliveries, periods, c.columns)
	h.skipped = slices.DeleteFunc(c.parseAll(site.Skipped), h.has)
	starts := distinct(h.starts)
	h.daily = len(starts) > 1
	for i := 1; i < len(starts); i++ {
		h.daily = h.daily && !starts[i].Truncate(day).Equal(starts[i-1].Truncate(day))
	}
	partitions = append(partitions, h.onlySealed()...)
	slices.SortFunc(partitions, func(a, b labelled) int { return byStart(a.period, b.period) })
	h.gaps, h.lead = slices.Concat(h.missingHours(c.layouts), h.missingLabels(partitions)), leadOf(site, periods)
	h.gaps = append(h.gaps, h.stillLacking(partitions, c.columns)...)
	return h
}

func (c *Calendar) parseAll(names []string) (periods []period.Period) {
	for _, name := range names {
		if p, ok := c.columns.Parse(name); ok {
			periods = append(periods, p)
		}
	}
	return periods
}

// findCover sets starts and ends. A period with finer ones inside stands only for the time before the first of those, when the site went over to them.
func (h *history) findCover() {
	for _, p := range h.loaded {
		inside := h.loaded[firstFrom(h.loaded, p.Start):firstFrom(h.loaded, p.End)]
		if i := slices.IndexFunc(inside, func(q period.Period) bool { return lengthOf(q) < lengthOf(p) }); i >= 0 {
			p.End = inside[i].Start
		}
		if p.End.After(p.Start) {
			h.starts, h.ends = append(h.starts, p.Start), append(h.ends, p.End)
		}
	}
	slices.SortFunc(h.ends, time.Time.Compare)
}

// withoutUntimed counts a partition such as day=2027-01-04/hour=NULL as empty, at a site that has real hours. It would otherwise stand for its whole day.
func withoutUntimed(site Site, periods map[string]period.Period, columns period.Columns) Site {
	isUntimed := func(name string) bool {
		p, dated := periods[name]
		own := p.Columns()
		return dated && len(own) < len(columns) && withoutColumns(name, own) != withoutColumns(name, columns)
	}
	if !slices.ContainsFunc(site.Loaded, isUntimed) {
		return site
	}
	timed := site
	timed.Loaded, timed.Arrived, timed.Empty = nil, nil, slices.Clone(site.Empty)
	for i, name := range site.Loaded {
		if isUntimed(name) {
			timed.Empty = append(timed.Empty, name)
		} else if timed.Loaded = append(timed.Loaded, name); i < len(site.Arrived) {
			timed.Arrived = append(timed.Arrived, site.Arrived[i])
		}
	}
	if len(timed.Loaded) == 0 {
		return site
	}
	return timed
}

func leadOf(site Site, periods map[string]period.Period) (lead time.Duration) {
	since := slices.MaxFunc(append(slices.Clip(site.Arrived), time.Time{}), time.Time.Compare).Add(-lately)
	for i, at := range site.Arrived {
		if p := periods[site.Loaded[i]]; at.After(since) && isAhead(p, at) {
			lead = max(lead, p.End.Sub(at.Truncate(time.Hour)))
		}
	}
	return lead
}

// isAhead reports whether only a clock east of UTC explains that a period has rows at some time.
func isAhead(p period.Period, at time.Time) bool {
	return lengthOf(p) < day && p.Start.After(at.Add(time.Minute)) && p.Start.Sub(at) <= farthestZone
}

// overBy gives the time by which a site's periods are over. That is the time in the zone by which it names its hours, or the
// latest that it may be. Offset is that of the job's zone, and a job that asks for its own yesterday means all of it.
func (c *Calendar) overBy(site history, offset time.Duration) time.Time {
	lead := site.lead
	for _, p := range site.loaded[firstFrom(site.loaded, c.now):] {
		if arrived := c.arrivals[p.Start]; arrived.IsZero() && isAhead(p, c.now) {
			lead = max(lead, p.End.Sub(c.now.Truncate(time.Hour)))
		}
	}
	switch {
	case lead == 0:
	case offset > 0 && offset >= lead-time.Hour:
		lead = offset
	case !c.nightly: // one load of a history shows only the least that it can be
		lead = farthestZone
	}
	return later(c.now.Add(lead), c.now.Add(offset).Truncate(day))
}

// activeIn reports whether the site has loaded or sealed a period that starts between two times.
func (h history) activeIn(from, to time.Time) bool {
	i := firstFrom(h.active, from)
	return i < len(h.active) && !h.active[i].Start.After(to)
}

// has reports whether the site has loaded any of a period, or sealed all of it.
func (h history) has(p period.Period) bool {
	begun := sort.Search(len(h.starts), func(i int) bool { return !h.starts[i].Before(p.End) })
	over := sort.Search(len(h.ends), func(i int) bool { return h.ends[i].After(p.Start) })
	return begun > over || h.hasSealed(p)
}

// hasSealed also counts a period that ends by the time through which the site has said that it has delivered.
func (h history) hasSealed(p period.Period) bool {
	return !p.End.After(h.Through) || slices.ContainsFunc(h.seals, func(seal period.Period) bool {
		return seal.Contains(p) || p.Contains(seal) && lengthOf(seal) <= time.Minute // a timestamp stands for its period
	})
}

// hasSealedLabel reports whether the seals of a period, which must have some, cover a label. That of region=eu says nothing of region=us.
func (h history) hasSealedLabel(p period.Period, label partition.Partition) bool {
	covered := true
	if !p.End.After(h.Through) {
		return true
	}
	for _, seal := range h.sealedLabels {
		if seal.period.Contains(p) {
			if covered = seal.terms.Overlaps(label); covered {
				break
			}
		}
	}
	return covered
}

// onlySealed gives an entry without terms for each period that has seals of labels, and no rows. Its other labels may still be owed.
func (h history) onlySealed() (periods []labelled) {
	for _, seal := range h.sealedLabels {
		p := seal.period
		i := firstFrom(h.loaded, p.Start)
		switch {
		case i == 0 || i < firstFrom(h.loaded, p.End):
		case lengthOf(h.loaded[i-1]) == lengthOf(p):
			periods = append(periods, labelled{period: p})
		case lengthOf(h.loaded[i-1]) < day && lengthOf(p) == day: // it stands for the hours of the last day with rows
			for _, hour := range h.loaded[firstFrom(h.loaded, h.loaded[i-1].Start.Truncate(day)):i] {
				periods = append(periods, labelled{period: hour.At(p.Start.Add(timeOfDay(hour.Start)))})
			}
		}
	}
	return periods
}

// mayHaveRowsFor is false if the filter rules out all that the site has ever
// loaded, as region = 'eu' does for a site that has only region=asia.
func (h history) mayHaveRowsFor(filter filter) bool {
	return len(h.labels) == 0 || slices.ContainsFunc(h.labels, func(labels string) bool { return labels == "" || filter[labels] })
}

// isExpected reports whether a site that has shown no period should have one.
func (h history) isExpected() bool { return h.Declared || len(h.Loaded)+len(h.Empty) > 0 }
