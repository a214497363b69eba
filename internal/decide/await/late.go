package await

import (
	"slices"
	"sort"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// Filters are a job's, on one table, each as the list of the candidates that it passes.
type Filters struct {
	// Read has one for each scan, which reads no other period.
	Read [][]string
	// Asked are those that say which periods the query asks for, wherever in it they stand.
	Asked [][]string
	// Until is when the job would give up waiting.
	Until time.Time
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

func (f filter) passesAny(periods []period.Period) bool {
	return slices.ContainsFunc(periods, func(p period.Period) bool { return f[p.Name] })
}

// A need is the periods that must be there before one of a job's filters may be applied, the oldest first.
type need struct {
	filter filter
	// Some site has those that are loaded.
	loaded, unloaded []period.Period
	// early are those that the filter passes and that cannot be expected yet.
	early []period.Period
	// named says that the filter has both bounds.
	named bool
}

// needs lists them for all of a job's filters. What a scan merely may read is needed only as far as it has come.
func (c *Calendar) needs(filters Filters) (all []need) {
	for _, passed := range filters.Asked {
		all = append(all, c.needOf(filterOf(passed), filters.Until))
	}
	for _, passed := range filters.Read {
		if !slices.ContainsFunc(filters.Asked, func(asked []string) bool { return slices.Equal(asked, passed) }) {
			n := need{filter: filterOf(passed)}
			n.loaded = keep(c.loaded, func(p period.Period) bool { return n.filter[p.Name] && c.current(p) })
			all = append(all, n)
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

// needOf starts from all that the filter passes.
//
// A filter with an upper bound needs all of that, up to tomorrow, except that a month to date needs no day that
// the table never has so soon. One that is open towards the future asks for whatever has come. So it needs no period that is in
// the future or astray, which may be only another time zone's morning or a mistyped date;
// and it needs one that no site has only if it would otherwise read nothing at all.
func (c *Calendar) needOf(filter filter, until time.Time) need {
	passes := func(p period.Period) bool { return filter[p.Name] }
	loaded, unloaded := keep(c.loaded, passes), keep(c.unloaded, passes)
	current := keep(loaded, c.current)
	endless := filter.passesAny(c.farOff)
	open := c.isOpen(filter)
	if len(current) > 0 && len(unloaded) > 0 { // a bound that is near neither the rows nor the present, as the end of their year is
		last := unloaded[len(unloaded)-1]
		open = open || last.Start.Sub(c.newestOf(c.loaded)) > longestGap && c.now.Sub(last.End) > distant
	}
	n := need{filter: filter, named: !open && !filter.passesAny(c.longAgo)}
	n.loaded = keep(loaded, func(p period.Period) bool { return !c.stray[p.Start] || !open && !p.Start.After(c.now) })
	switch {
	case !open:
		due := c.nextDue(c.newestOf(current))
		n.unloaded = keep(unloaded, func(p period.Period) bool { return !p.Start.Before(due) || c.isUsualHour(p) })
		n.unloaded = append(n.unloaded, keep(c.ownTimes, func(p period.Period) bool {
			isOtherName := func(q period.Period) bool { return q.Start.Equal(p.Start) }
			return passes(p) && !slices.ContainsFunc(loaded, isOtherName) && !slices.ContainsFunc(unloaded, isOtherName)
		})...)
		if len(current) > 0 && c.lag > 0 {
			isEarly := func(p period.Period) bool { return p.End.After(c.now) && p.Start.Truncate(day).Add(c.lag).After(until) }
			n.early = keep(n.unloaded, isEarly)
			n.unloaded = slices.DeleteFunc(n.unloaded, isEarly)
		}
	case len(current) > 0:
		n.loaded = current
	case len(n.loaded) == 0 && len(unloaded) > 0:
		newest := c.newestOf(c.loaded)
		if next := keep(unloaded, func(p period.Period) bool { return p.Start.After(newest) }); len(next) > 0 && !(endless && next[0].Start.After(c.now)) {
			n.unloaded = next[:1]
		}
	}
	return n
}

// Late gives, for each site that the job must wait for, the partitions that it
// has neither loaded nor sealed, the oldest first.
//
// A site is late with a period if the job needs the period (see needOf) and the
// site owes it (see owes). The two mistakes are not equal: a needless wait is
// announced, and a seal or a flag ends it, while a short answer is silent. So
// doubt is settled by waiting, and a site is let off only on evidence.
//
// The wait cannot be drawn out by loads that keep coming. Only periods that begin
// by a fixed time are needed, unless the filter names them, so the needed set is
// finite; and a load or a seal only ever takes from what its site owes of it.
func (c *Calendar) Late(filters Filters) map[piece.Site][]string {
	missing := map[piece.Site][]period.Period{}
	for _, n := range c.needs(filters) {
		newest := c.firstNightOf(slices.Concat(n.loaded, n.unloaded))
		for _, site := range c.sites {
			if site.Excused || !site.mayHaveRowsFor(n.filter) {
				continue
			}
			due := keep(n.unloaded, func(p period.Period) bool { return !c.hasGoneOn(site, p) })
			missing[site.Name] = append(missing[site.Name], keep(slices.Concat(n.loaded, due), func(p period.Period) bool { return c.owes(site, p, newest) })...)
		}
	}
	late := map[piece.Site][]string{}
	for site, periods := range missing {
		slices.SortFunc(periods, byStart)
		for _, p := range slices.CompactFunc(periods, func(a, b period.Period) bool { return a.Start.Equal(b.Start) }) {
			late[site] = append(late[site], p.Name)
		}
	}
	return late
}

// LateLabels gives, for each site that has begun the newest period which the job needs, but only
// with labels that the job rules out, that period.
func (c *Calendar) LateLabels(filters Filters) map[piece.Site][]string {
	return c.filling(filters, func(site history, p period.Period, filter filter) bool {
		_, late := c.missingLabels(site, p, filter)
		return late
	})
}

// Unreached does the same for the dark sites that were still filling that period. The job needs their rows in any case. If
// it were pinned now, it would miss those that a loader has been trying to add meanwhile.
func (c *Calendar) Unreached(filters Filters) map[piece.Site][]string {
	return c.filling(filters, func(site history, p period.Period, filter filter) bool {
		return site.Dark && site.mayHaveRowsFor(filter) && !site.activeIn(p.End, c.now)
	})
}

// filling gives the newest period that a filter needs, for each site that has begun it, has not sealed it, and passes a test.
func (c *Calendar) filling(filters Filters, test func(history, period.Period, filter) bool) map[piece.Site][]string {
	sites := map[piece.Site][]string{}
	for _, n := range c.needs(filters) {
		for _, site := range c.sites {
			if len(n.loaded) == 0 || site.Excused {
				continue
			}
			if newest := n.loaded[len(n.loaded)-1]; site.isFilling(newest) && test(site, newest, n.filter) {
				sites[site.Name] = []string{newest.Name}
			}
		}
	}
	return sites
}

// HasLowerBound reports whether a filter rules out the distant past.
func (c *Calendar) HasLowerBound(passed []string) bool {
	return !filterOf(passed).passesAny(c.longAgo)
}

// isOpen reports whether a filter has no upper bound that matters.
func (c *Calendar) isOpen(f filter) bool {
	return f.passesAny(c.farOff) || len(keep(c.ahead, func(p period.Period) bool { return f[p.Name] })) > 1
}

// hasBound reports whether a filter rules out either the distant past or the distant future.
func (c *Calendar) hasBound(passed []string) bool {
	return c.HasLowerBound(passed) || !filterOf(passed).passesAny(c.farOff)
}

// newestOf is the start of the newest of the periods that is current.
func (c *Calendar) newestOf(periods []period.Period) (newest time.Time) {
	for _, p := range periods {
		if c.current(p) && p.Start.After(newest) {
			newest = p.Start
		}
	}
	return newest
}

// firstNightOf is the start of the one of some periods that a declared site without a history owes: the newest that is current or,
// if there is none, the first to come. That is today's at a site whose day begins before UTC's.
func (c *Calendar) firstNightOf(periods []period.Period) time.Time {
	newest, coming := c.newestOf(periods), keep(periods, func(p period.Period) bool { return !c.stray[p.Start] })
	if newest.IsZero() && len(coming) > 0 {
		return slices.MinFunc(coming, byStart).Start
	}
	return newest
}

// nextDue is when the period after the newest begins. The table may have no period for each
// day, or for each hour of a day, so that is a usual step later, and at least a day. Months may be named by their first days.
func (c *Calendar) nextDue(newest time.Time) time.Time {
	if c.step >= 28*day && !slices.ContainsFunc(c.loaded, func(p period.Period) bool { return p.Start.Day() != 1 }) {
		return newest.Truncate(day).AddDate(0, 1, 0)
	}
	return newest.Truncate(day).Add(max(day, min(c.step, 28*day)))
}

// isUsualHour reports whether a part of a day is over, and was loaded on the table's last day before. A
// day of which every site has only the morning is then not taken for complete.
func (c *Calendar) isUsualHour(p period.Period) bool {
	find := func(start time.Time) (int, bool) {
		return slices.BinarySearchFunc(c.loaded, start, func(q period.Period, start time.Time) int { return q.Start.Compare(start) })
	}
	midnight := p.Start.Truncate(day)
	first, _ := find(midnight)
	if p.End.Sub(p.Start) >= day || p.End.After(c.now) || first == 0 {
		return false
	}
	_, usual := find(c.loaded[first-1].Start.Truncate(day).Add(p.Start.Sub(midnight)))
	return usual
}

// hasGoneOn reports whether a site has later periods than one that no site has. It then
// had nothing for that one.
func (c *Calendar) hasGoneOn(site history, p period.Period) bool {
	return site.activeIn(p.End, c.now.Add(soon))
}

// owes reports whether a site lacks a period that it should be expected to load: any since its first. No silence,
// however long, says that it has stopped. Newest is what firstNightOf gives for the periods that the filter needs.
func (c *Calendar) owes(site history, p period.Period, newest time.Time) bool {
	if len(site.active) == 0 {
		return site.Declared && p.Start.Equal(newest) // its first load is late
	}
	return site.beganBy(p) && !site.has(p) && !c.skipsHour(site, p)
}

func (h history) beganBy(p period.Period) bool {
	return len(h.active) > 0 && h.active[0].Start.Before(p.End)
}

// skipsHour reports whether a site has other parts of a period's day, and keeps other hours than that. It shows this by
// loading once a day, or by never having had the hour on the days around, though another site had it on one of them.
func (c *Calendar) skipsHour(site history, p period.Period) bool {
	hasDay := func(at time.Time) bool { return site.activeIn(at.Truncate(day), at.Truncate(day).Add(day-1)) }
	if p.End.Sub(p.Start) >= day || !hasDay(p.Start) {
		return false
	}
	daily := site.daily && !c.hasOnlyAnExtraRun(site, p)
	shown := daily
	for apart := -lately; apart <= lately; apart += day {
		hasHour := func(h history) bool { return h.activeIn(p.Start.Add(apart), p.End.Add(apart-1)) }
		if apart != 0 && !daily && hasHour(site) {
			return false
		}
		// An hour before its first load, or after its last, shows nothing.
		passedOver := hasDay(p.Start.Add(apart)) && site.activeIn(time.Time{}, p.Start.Add(apart)) && site.activeIn(p.Start.Add(apart), c.now.Add(soon))
		shown = shown || apart != 0 && passedOver && slices.ContainsFunc(c.sites, hasHour)
	}
	return shown
}

// hasOnlyAnExtraRun reports whether a site's one run on a period's day is one that another site has made besides that period,
// and not on the days next to it. It is then no sign that the site's usual run was merely late.
func (c *Calendar) hasOnlyAnExtraRun(site history, p period.Period) bool {
	i, _ := slices.BinarySearchFunc(site.starts, p.Start.Truncate(day), time.Time.Compare)
	if i == len(site.starts) || !site.starts[i].Truncate(day).Equal(p.Start.Truncate(day)) {
		return false
	}
	run := site.starts[i]
	return slices.ContainsFunc(c.sites, func(other history) bool {
		has := func(at time.Time) bool { return other.activeIn(at, at) }
		nextToIt := func(at time.Time) bool { return has(at.Add(-day)) || has(at.Add(day)) }
		return has(p.Start) && nextToIt(p.Start) && has(run) && !nextToIt(run)
	})
}

// activeIn reports whether the site has loaded or sealed a period that starts between two times.
func (h history) activeIn(from, to time.Time) bool {
	i := sort.Search(len(h.active), func(i int) bool { return !h.active[i].Start.Before(from) })
	return i < len(h.active) && !h.active[i].Start.After(to)
}

// has reports whether the site has loaded any of a period, or sealed all of it.
func (h history) has(p period.Period) bool {
	begun := sort.Search(len(h.starts), func(i int) bool { return !h.starts[i].Before(p.End) })
	over := sort.Search(len(h.ends), func(i int) bool { return h.ends[i].After(p.Start) })
	return begun > over || slices.ContainsFunc(h.seals, func(seal period.Period) bool {
		return seal.Contains(p) || p.Contains(seal) && seal.End.Sub(seal.Start) <= time.Minute // a timestamp stands for its period
	})
}

// mayHaveRowsFor is false if the filter rules out all that the site has ever
// loaded, as region = 'eu' does for a site that has only region=asia.
func (h history) mayHaveRowsFor(filter filter) bool {
	return len(h.labels) == 0 || slices.ContainsFunc(h.labels, func(labels string) bool { return labels == "" || filter[labels] })
}
