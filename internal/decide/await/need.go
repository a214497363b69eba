package await

// This file finds the periods that a job needs.

import (
	"slices"
	"time"

	"braid/internal/base/period"
)

// Filters are a job's, on one table, each as the list of the candidates that it passes.
type Filters struct {
	// Read has one for each scan, which reads no other period.
	Read [][]string
	// Asked are those that say which periods the query asks for, wherever in it they stand.
	Asked [][]string
	// Until is when the job would give up waiting.
	Until time.Time
	// Offset is how far the job's time zone is ahead of UTC.
	Offset time.Duration
}

// A filter is the set of candidates that pass.
type filter map[string]bool

func filterOf(passed []string) filter {
	filter := filter{}
	for _, name := range passed {
		filter[name] = true
	}
	return filter
}

func (f filter) passes(p period.Period) bool { return f[p.Name] }

func (f filter) passesAny(periods []period.Period) bool {
	return slices.ContainsFunc(periods, f.passes)
}

// A need is the periods that must be there before one of a job's filters may be applied.
type need struct {
	filter filter
	// Some site has those that are loaded, which are sorted.
	loaded, unloaded []period.Period
	// A site's clock decides whether it owes these: hours must be over, and ahead must have begun.
	hours, ahead []period.Period
	// behind are owed only by the sites that have nothing later, and so cannot have skipped them.
	behind []period.Period
	// early are those that the filter passes and that cannot be expected yet.
	early []period.Period
	// overdue would have come by now if the table is still being loaded, which nothing shows.
	overdue []period.Period
	// paused lie in a shutdown, and the filter does not name them.
	paused []period.Period
	// bounded says that the filter has an upper bound.
	bounded bool
}

// needs lists them for all of a job's filters. What a scan merely may read is needed only as far as the table has come.
func (c *Calendar) needs(filters Filters) (all []need) {
	for _, passed := range filters.Asked {
		all = append(all, c.needOf(filterOf(passed), filters.Until, true))
	}
	for _, passed := range filters.Read {
		if !slices.ContainsFunc(filters.Asked, func(asked []string) bool { return slices.Equal(asked, passed) }) {
			all = append(all, c.needOf(filterOf(passed), filters.Until, false))
		}
	}
	return all
}

func keep(periods []period.Period, test func(period.Period) bool) (kept []period.Period) {
	for _, p := range periods {
		if test(p) {
			kept = append(kept, p)
		}
	}
	return kept
}

// needOf starts from all that the filter passes. Any filter needs that as far as the table has come.
// One with an upper bound needs the rest too, up to tomorrow. One that is open towards the future asks for whatever has come.
func (c *Calendar) needOf(filter filter, until time.Time, asked bool) need {
	n := need{filter: filter}
	loaded := keep(c.loaded, filter.passes)
	newest := c.newestOf(loaded)
	for _, l := range c.layouts {
		unloaded := keep(l.unloaded, filter.passes)
		bounded := asked && !l.isOpen(filter) && (newest.IsZero() || !c.endsFarFromAll(unloaded))
		n.bounded = n.bounded || bounded
		for _, p := range keep(l.loaded, filter.passes) {
			switch {
			case !p.Start.After(c.now), !c.stray[p.Start] && (bounded || asked && newest.IsZero()):
				n.loaded = append(n.loaded, p)
			case isAhead(p, c.now): // it may be only another time zone's morning
				n.ahead = append(n.ahead, p)
			}
		}
		between := firstFrom(unloaded, c.reached)
		c.needSkipped(&n, l, unloaded[:between], bounded && !filter.passesAny(l.longAgo), len(loaded) == 0)
		if bounded {
			due, isKept := c.nextDue(newest), l.keptTimes()
			n.behind = append(n.behind, keep(unloaded[:between], func(p period.Period) bool {
				return !p.Start.Before(due) && isKept(p) || l.isUsualHour(p) && !p.End.After(c.now)
			})...)
			c.needComing(&n, l, unloaded[between:], newest, until)
		} else if asked {
			c.needNext(&n, l, unloaded[between:], !slices.ContainsFunc(loaded, func(p period.Period) bool { return !c.stray[p.Start] }), until)
		}
	}
	for _, p := range keep(c.ownTimes, filter.passes) {
		hasOtherName := func(l layout) bool {
			isOther := func(q period.Period) bool { return q.Start.Equal(p.Start) && filter.passes(q) }
			return slices.ContainsFunc(l.loaded, isOther) || slices.ContainsFunc(l.unloaded, isOther)
		}
		if n.bounded && !slices.ContainsFunc(c.layouts, hasOtherName) {
			n.unloaded = append(n.unloaded, p)
		}
	}
	slices.SortFunc(n.loaded, byStart)
	return n
}

// endsFarFromAll is true of a bound that is near neither the rows nor the present, as the end of their year is.
func (c *Calendar) endsFarFromAll(unloaded []period.Period) bool {
	if len(unloaded) == 0 {
		return false
	}
	last := unloaded[len(unloaded)-1]
	return last.Start.Sub(c.newestOf(c.loaded)) > longestGap && c.now.Sub(last.End) > distant
}

// needSkipped adds periods that every site has passed over, where the table's rhythm expects one. A filter that
// names them by both bounds needs them on less evidence than any other, and needs them in any case if it would otherwise read nothing.
func (c *Calendar) needSkipped(n *need, l layout, skipped []period.Period, named, readsNothing bool) {
	expected := keep(skipped, func(p period.Period) bool {
		switch midnight := p.Start.Truncate(day); {
		case lengthOf(p) < day && !l.isUsualHour(p):
			return false
		case lengthOf(p) < day && c.days[midnight]: // other filters go by each site's own habits
			return named && !isDayOfRest(midnight, func(at time.Time) bool { return slices.Contains(l.times[at], timeOfDay(p.Start)) })
		default:
			return (lengthOf(p) > day && c.step < 2*lengthOf(p)-week || c.isOnBeat(midnight)) && (named || isSteadyAt(c, p) && c.gapAround(p) <= longestGap && !c.isFirstWeekend(midnight) && !c.isWithdrawn(p))
		}
	})
	if !named {
		n.paused = append(n.paused, keep(expected, c.isInPause)...)
		expected = slices.DeleteFunc(expected, c.isInPause)
	}
	if len(expected) == 0 && named && readsNothing {
		expected = skipped
	}
	n.unloaded = append(n.unloaded, keep(expected, func(p period.Period) bool { return lengthOf(p) >= day })...)
	n.hours = append(n.hours, keep(expected, func(p period.Period) bool { return lengthOf(p) < day })...)
}

// needComing adds the periods after the table's newest that a filter with an upper bound passes, except that a month to date needs
// no day that the table never has so soon. Newest is the start of the newest loaded period that the filter passes, if any.
func (c *Calendar) needComing(n *need, l layout, coming []period.Period, newest, until time.Time) {
	due := c.nextDue(newest)
	if kept := keep(coming, l.keptTimes()); len(kept) > 0 || !newest.IsZero() {
		coming = kept
	}
	for _, p := range coming {
		switch {
		case p.Start.Before(due):
			if l.isUsualHour(p) {
				n.hours = append(n.hours, p)
			}
		case !newest.IsZero() && c.lag > 0 && p.End.After(c.now) && c.comesAfter(p, until):
			n.early = append(n.early, p)
		default:
			n.unloaded = append(n.unloaded, p)
		}
	}
}

func (c *Calendar) comesAfter(p period.Period, until time.Time) bool {
	return p.Start.Truncate(day).Add(c.lag).After(until)
}

// needNext is for a filter without an upper bound. That needs the next period if it would otherwise read nothing at all. It also needs
// those that are overdue, if the table has been loaded night by night. A history that was loaded all at once may simply end where it does.
func (c *Calendar) needNext(n *need, l layout, coming []period.Period, readsNothing bool, until time.Time) {
	if kept := keep(coming, l.keptTimes()); len(kept) > 0 {
		coming = kept
	}
	if readsNothing && len(coming) > 0 && !(n.filter.passesAny(l.farOff) && coming[0].Start.After(c.now)) {
		n.unloaded = append(n.unloaded, coming[0])
		return
	}
	newest := c.newestOf(c.loaded)
	if c.step == 0 || c.now.Sub(newest) > max(longestGap, 2*c.step) {
		return
	}
	for _, p := range coming[firstFrom(coming, c.nextDue(newest)):] {
		switch midnight := p.Start.Truncate(day); {
		case p.End.After(c.now), isDayOfRest(midnight, c.hasDay):
		case c.nightly && c.isOnBeat(midnight) && c.steady && !midnight.Add(day).After(c.now) && !c.comesAfter(p, until):
			n.unloaded = append(n.unloaded, p)
		default:
			n.overdue = append(n.overdue, p)
		}
	}
}

// hasDay also counts a day that has expired.
func (c *Calendar) hasDay(midnight time.Time) bool {
	return c.days[midnight] || c.expiry.hadDay(midnight)
}

func isSteadyAt(c *Calendar, p period.Period) bool {
	return c.steady && (c.steadyBefore || !followsExpiry(c, p))
}

// isOnBeat reports whether a table of days, of weeks or of months would have a period on a day.
func (c *Calendar) isOnBeat(midnight time.Time) bool {
	switch {
	case c.monthly:
		return midnight.Day() == 1 && c.step <= 31*day
	case c.step == week:
		before := c.loaded[max(0, firstFrom(c.loaded, midnight)-1)]
		return midnight.Weekday() == before.Start.Weekday()
	}
	daily := c.step <= day || c.step < week && len(c.days) < 2*usualAfter // too few to show a slower pace
	return daily && !isDayOfRest(midnight, c.hasDay)
}

func (c *Calendar) isWithdrawn(p period.Period) bool {
	return slices.ContainsFunc(c.withdrawn, overlapping(p))
}

// isFirstWeekend reports whether a day is in a gap of just a Saturday and a Sunday, of a table that has never had either. It takes a second week to show other days of rest.
func (c *Calendar) isFirstWeekend(midnight time.Time) bool {
	isWeekend := func(at time.Time) bool { return at.Weekday() == time.Saturday || at.Weekday() == time.Sunday }
	friday := midnight.AddDate(0, 0, -int(midnight.Weekday()+2)%7)
	return isWeekend(midnight) && c.hasDay(friday) && !c.hasDay(midnight.Add(-week)) && c.days[friday.Add(3*day)] &&
		!slices.ContainsFunc(c.loaded, func(p period.Period) bool { return isWeekend(p.Start) })
}

// gapAround is how long the table has nothing, around a period that was passed over.
func (c *Calendar) gapAround(p period.Period) time.Duration {
	if followsExpiry(c, p) {
		return c.loaded[0].Start.Sub(c.expiry.end())
	}
	i := firstFrom(c.loaded, p.Start)
	return c.loaded[min(i, len(c.loaded)-1)].Start.Sub(c.loaded[max(0, i-1)].End)
}

// isInPause reports whether several sites have stopped together for so long that it looks meant, as over holidays.
func (c *Calendar) isInPause(p period.Period) bool {
	stopped := 0
	for _, site := range c.sites {
		before := site.loaded
		if followsExpiry(c, p) {
			before = site.signs
		}
		stopped += min(1, firstFrom(before, p.Start))
	}
	return stopped > 1 && c.gapAround(p) >= usualAfter*max(day, c.step)
}

// findSteadiness sets steady. A day that some site has sealed, or that was withdrawn, is no break in the table's rhythm.
func (c *Calendar) findSteadiness() {
	breaks, missing, covered := 0, 0, c.loaded[0].End
	for _, p := range c.loaded[1:] {
		before := missing
		for at := covered.Add(day - 1).Truncate(day); p.Start.Sub(covered) <= longestGap && !at.Add(day).After(p.Start); at = at.Add(day) {
			skipped := period.Period{Start: at, End: at.Add(day)}
			if c.isOnBeat(at) && !c.isWithdrawn(skipped) && !slices.ContainsFunc(c.sites, func(h history) bool { return h.has(skipped) }) {
				missing++
			}
		}
		breaks, covered = breaks+min(1, missing-before), p.End
	}
	c.steady = len(c.days) >= usualAfter && missing < len(c.days) && isSteady(breaks, len(c.days))
	c.steadyBefore = wasSteady(c, breaks)
}

// nextDue is when the period after the newest begins. The table may have no period for each
// day, or for each hour of a day, so that is a usual step later, and at least a day.
func (c *Calendar) nextDue(newest time.Time) time.Time {
	if c.monthly {
		return newest.Truncate(day).AddDate(0, 1, 0)
	}
	return newest.Truncate(day).Add(max(day, min(c.step, 28*day)))
}
