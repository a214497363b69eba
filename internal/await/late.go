package await

import (
	"slices"
	"sort"
	"time"

	"braid/internal/period"
	"braid/internal/piece"
)

// A filter is the set of candidates that one scan of the table may read.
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

// Late gives, for each site that the job must wait for, the partitions that it
// has neither loaded nor sealed, the oldest first. Scans lists, for each of the
// job's scans of the table, the candidates that its filter passes.
//
// A site is late with a period if the job needs the period (see needed) and the
// site owes it (see owes). The two mistakes are not equal: a needless wait is
// announced, and a seal or a flag ends it, while a short answer is silent. So
// doubt is settled by waiting, and a site is let off only on evidence.
//
// The wait cannot be drawn out by loads that keep coming. Only periods that begin
// by a fixed time are needed, unless the filter names them, so the needed set is
// finite; and a load or a seal only ever takes from what its site owes of it.
func (c *Calendar) Late(scans [][]string) map[piece.Site][]string {
	missing := map[piece.Site][]period.Period{}
	for _, passed := range scans {
		filter := filterOf(passed)
		loaded, unloaded := c.needed(filter)
		newest := c.newestOf(slices.Concat(loaded, unloaded))
		for _, site := range c.sites {
			if site.Excused || !site.mayHaveRowsFor(filter) {
				continue
			}
			due := slices.DeleteFunc(slices.Clone(unloaded), func(p period.Period) bool { return c.hasGoneOn(site, p) })
			for _, p := range slices.Concat(loaded, due) {
				if !site.has(p) && c.owes(site, p, newest) {
					missing[site.Name] = append(missing[site.Name], p)
				}
			}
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

// Failed gives, for each site, the partitions that the job needs and into which a load has failed. No habit is
// asked for, since the site has shown that it has such rows. Scans is as for Late.
//
// Older has the failed partitions that the job may read but does not name, because its filter has no lower bound. A
// filter that is open to the future needs none that is in the future or astray, for a mistyped date fails as well as any.
func (c *Calendar) Failed(scans [][]string) (needed, older map[piece.Site][]string) {
	needed, older = map[piece.Site][]string{}, map[piece.Site][]string{}
	horizon := c.newestOf(c.loaded).Add(c.window)
	for _, passed := range scans {
		filter := filterOf(passed)
		loaded, _ := c.needed(filter)
		open := filter.passesAny(c.farOff) || filter[c.ahead.Name] && len(loaded) > 0
		for _, site := range c.sites {
			for _, name := range site.Failed {
				p, dated := period.Parse(name)
				astray := open && (!c.current(p) || p.Start.After(horizon)) && !slices.ContainsFunc(loaded, func(q period.Period) bool { return q.Name == p.Name })
				switch {
				case !dated || !filter[name] || site.Excused || astray:
				case len(loaded) > 0 && filter.passesAny(c.longAgo) && !p.End.After(loaded[0].Start):
					older[site.Name] = append(older[site.Name], p.Name)
				default:
					needed[site.Name] = append(needed[site.Name], p.Name)
				}
			}
		}
	}
	for _, bySite := range []map[piece.Site][]string{needed, older} {
		for site, names := range bySite {
			bySite[site] = slices.Compact(slices.Sorted(slices.Values(names)))
		}
	}
	return needed, older
}

// LateLabels gives, for each site that has begun the newest period which the job needs, but only
// with labels that the job rules out, that period. Scans is as for Late.
func (c *Calendar) LateLabels(scans [][]string) map[piece.Site][]string {
	return c.filling(scans, func(site history, p period.Period, filter filter) bool {
		_, late := c.missingLabels(site, p, filter)
		return late
	})
}

// Unreached does the same for the dark sites that were still filling that period. The job needs their rows in any case. If
// it were pinned now, it would miss those that a loader has been trying to add meanwhile.
func (c *Calendar) Unreached(scans [][]string) map[piece.Site][]string {
	return c.filling(scans, func(site history, p period.Period, filter filter) bool {
		return site.Dark && site.mayHaveRowsFor(filter) && !site.activeIn(p.End, c.now)
	})
}

// filling gives the newest period that a scan needs, for each site that has begun it, has not sealed it, and passes a test.
func (c *Calendar) filling(scans [][]string, test func(history, period.Period, filter) bool) map[piece.Site][]string {
	sites := map[piece.Site][]string{}
	for _, passed := range scans {
		filter := filterOf(passed)
		if loaded, _ := c.needed(filter); len(loaded) > 0 {
			for _, site := range c.sites {
				if newest := loaded[len(loaded)-1]; !site.Excused && site.isFilling(newest) && test(site, newest, filter) {
					sites[site.Name] = []string{newest.Name}
				}
			}
		}
	}
	return sites
}

// Gaps gives, for each site, the periods of the last 90 days that it owes and that Late passes over, because
// the scans that may read them have no lower bound on the partition. Scans is as for Late.
func (c *Calendar) Gaps(scans [][]string) map[piece.Site][]string {
	gaps := map[piece.Site][]string{}
	for _, passed := range slices.DeleteFunc(slices.Clone(scans), c.HasLowerBound) {
		filter := filterOf(passed)
		needed, _ := c.needed(filter)
		newest := c.newestOf(needed)
		for _, site := range c.sites {
			if site.Excused || len(needed) == 0 || !site.mayHaveRowsFor(filter) {
				continue
			}
			for _, p := range c.loaded {
				if filter[p.Name] && p.Start.Before(needed[0].Start) && newest.Sub(p.Start) <= longestGap && !site.has(p) && c.owes(site, p, newest) {
					gaps[site.Name] = append(gaps[site.Name], p.Name)
				}
			}
		}
	}
	for site := range gaps {
		gaps[site] = slices.Compact(slices.Sorted(slices.Values(gaps[site])))
	}
	return gaps
}

// HasLowerBound reports whether a scan's filter rules out the distant past.
func (c *Calendar) HasLowerBound(passed []string) bool {
	return !filterOf(passed).passesAny(c.longAgo)
}

// needed lists the periods that must be there before a scan may run: first those
// that some site has, then those that none has.
//
// A filter with a lower bound names every period that it passes. Without one, it
// names only the newest: the job is about the table as it stands, and a gap of
// years ago must not hold it. While the newest is not over, it names the one before
// too, or a site's first file of today would hide that it lacks yesterday. A filter that is open towards the future asks for
// whatever has come, so it names no period that is in the future or astray,
// which may be a mistyped date or only another time zone's morning; and it names
// one that no site has only if it would otherwise read nothing at all.
func (c *Calendar) needed(filter filter) (loaded, unloaded []period.Period) {
	endless := filter.passesAny(c.farOff)
	open := endless || filter[c.ahead.Name]
	for _, p := range c.loaded {
		if filter[p.Name] && (!open || c.current(p)) {
			loaded = append(loaded, p)
		}
	}
	if open && len(loaded) == 0 { // it passes nothing else, so it does name those
		loaded = slices.DeleteFunc(slices.Clone(c.loaded), func(p period.Period) bool { return !filter[p.Name] })
	}
	var due time.Time
	if newest := c.newestOf(loaded); !newest.IsZero() {
		due = c.nextDue(newest)
	}
	for _, p := range c.unloaded {
		if filter[p.Name] && (!p.Start.Before(due) || !open && c.isUsualHour(p)) {
			unloaded = append(unloaded, p)
		}
	}
	switch {
	case !open || len(unloaded) == 0:
	case !due.IsZero(), endless && unloaded[0].Start.After(c.now):
		unloaded = nil
	default:
		unloaded = unloaded[:1]
	}
	if filter.passesAny(c.longAgo) && len(loaded) > 0 {
		newest := len(loaded) - 1
		if newest > 0 && loaded[newest].End.After(c.now) && loaded[newest-1].End.Equal(loaded[newest].Start) {
			newest--
		}
		loaded = loaded[newest:]
	}
	return loaded, unloaded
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

// nextDue is when the period after the newest begins. The table may have no period for each
// day, or for each hour of a day, so that is a usual step later, and at least a day.
func (c *Calendar) nextDue(newest time.Time) time.Time {
	return newest.Truncate(day).Add(max(day, min(c.step, 28*day)))
}

// isUsualHour reports whether a part of a day is over, and was loaded the day before. A
// day of which every site has only the morning is then not taken for complete.
func (c *Calendar) isUsualHour(p period.Period) bool {
	_, usual := slices.BinarySearchFunc(c.loaded, p.Start.Add(-day), func(q period.Period, start time.Time) int { return q.Start.Compare(start) })
	return usual && p.End.Sub(p.Start) < day && !p.End.After(c.now)
}

// hasGoneOn reports whether a site has later periods than one that no site has. It then
// had nothing for that one.
func (c *Calendar) hasGoneOn(site history, p period.Period) bool {
	return site.activeIn(p.End, p.End.Add(c.window)) && p.End.Before(c.now)
}

// beganBefore reports whether a site's history reaches back to a period.
func (c *Calendar) beganBefore(site history, p period.Period) bool {
	return site.activeIn(p.Start.Add(-max(longestGap, c.window)), p.Start)
}

// owes reports whether a site that lacks a period should be expected to load it.
// Newest is the start of the newest period that the scan needs and that is current.
//
// The site must have been active before the period, or its history merely begins
// later. And it must still have been active lately, or it has stopped for good
// and a long range of days would wait for it every night. "Lately" is measured
// between partitions and not by any clock, so old data behaves as new data does,
// and a date that is mistyped by years is near to nothing and is owed by no one.
func (c *Calendar) owes(site history, p period.Period, newest time.Time) bool {
	if len(site.active) == 0 {
		return site.Declared && p.Start.Equal(newest) // its first load is late
	}
	if c.skipsHour(site, p) {
		return false
	}
	if p.Start.After(newest) {
		newest = p.Start
	}
	until := c.now
	if p.End.After(until) {
		until = p.End
	}
	return c.beganBefore(site, p) && site.activeIn(newest.Add(-c.window), until)
}

// skipsHour reports whether a site has other parts of a period's day, and on the days
// before never had this one, as when each site exports once a day at its own midnight.
func (c *Calendar) skipsHour(site history, p period.Period) bool {
	midnight := p.Start.Truncate(day)
	if p.End.Sub(p.Start) >= day || !site.activeIn(midnight, midnight.Add(day-1)) || !site.activeIn(midnight.Add(-lately), midnight.Add(-1)) {
		return false
	}
	for ago := day; ago <= lately; ago += day {
		if site.activeIn(p.Start.Add(-ago), p.End.Add(-ago-1)) {
			return false
		}
	}
	return true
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
