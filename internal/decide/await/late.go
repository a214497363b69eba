package await

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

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
	return c.late(c.needs(filters), filters.Offset)
}

func (c *Calendar) late(needs []need, offset time.Duration) map[piece.Site][]string {
	return c.bySite(needs, func(site history, n need) []period.Period {
		over, shown := c.overBy(site, offset), c.now.Add(site.lead)
		isOver := func(p period.Period) bool { return !p.End.After(over) }
		needed := slices.Concat(n.loaded, n.unloaded, keep(n.hours, isOver), keep(n.ahead, func(p period.Period) bool { return !p.End.After(shown) }),
			keep(n.behind, func(p period.Period) bool { return !c.hasGoneOn(site, p) }))
		newest := c.firstNightOf(needed)
		missing := keep(needed, func(p period.Period) bool { return c.owes(site, p, newest) })
		for _, g := range site.gaps {
			if p := g.period; g.label == "" && n.filter.passes(p) && isOver(p) && (n.bounded || p.Start.Before(c.reached) || c.hasGoneOn(site, p)) {
				missing = append(missing, p)
			}
		}
		return missing
	})
}

// bySite names the periods that a function finds for each site that a job may wait for, without those that lie in another of them.
func (c *Calendar) bySite(needs []need, find func(history, need) []period.Period) map[piece.Site][]string {
	names := map[piece.Site][]string{}
	for _, site := range c.sites {
		var found []period.Period
		for _, n := range needs {
			if !site.Excused && site.mayHaveRowsFor(n.filter) {
				found = append(found, find(site, n)...)
			}
		}
		slices.SortStableFunc(found, func(a, b period.Period) int { return cmp.Or(a.Start.Compare(b.Start), b.End.Compare(a.End)) })
		var last period.Period
		for _, p := range found {
			if !last.Contains(p) {
				last, names[site.Name] = p, append(names[site.Name], p.Name)
			}
		}
	}
	return names
}

// lateLabels gives the periods that sites have begun, and in which they owe a label that the job may read.
// It also gives one such label for each site, unless the job reads nothing else of those periods.
func (c *Calendar) lateLabels(needs []need) (periods map[piece.Site][]string, labels map[piece.Site]string) {
	labels = map[piece.Site]string{}
	return c.bySite(needs, func(site history, n need) (missing []period.Period) {
		for _, g := range site.gaps {
			if n.reaches(g) && c.holds(site, g, n) {
				if missing = append(missing, g.period); n.readsBeside(g) {
					labels[site.Name] = cmp.Or(labels[site.Name], g.label)
				}
			}
		}
		return missing
	}), labels
}

// reaches reports whether a gap is a label that the filter would read.
func (n need) reaches(g gap) bool {
	return g.label != "" && n.filter[g.label] && n.filter.passes(g.period) && n.filter[g.name()]
}

// readsBeside reports whether the filter passes any label that a gap's period has.
func (n need) readsBeside(g gap) bool {
	return slices.ContainsFunc(g.others, func(label string) bool { return n.filter[label] })
}

func (n need) endsWith(p period.Period) bool {
	return len(n.loaded) > 0 && n.loaded[len(n.loaded)-1].Start.Equal(p.Start)
}

// holds reports whether a missing label holds a job that would read it. A habit does, unless the job asks for what has come
// and the period is not over. Without a habit, it must be all that the job would read of the site's last period.
func (c *Calendar) holds(site history, g gap, n need) bool {
	p, goneOn := g.period, c.hasGoneOn(site, g.period)
	if g.firm && !c.stray[p.Start] && (n.bounded || goneOn || !p.End.After(c.overBy(site, 0))) {
		return true
	}
	return n.endsWith(p) && !goneOn && !n.readsBeside(g)
}

// unreached gives the newest period that the job needs, for each dark site that has begun it and not sealed it. The job needs their rows
// in any case. If it were pinned now, it would miss those that a loader has been trying to add meanwhile.
func (c *Calendar) unreached(needs []need) map[piece.Site][]string {
	return c.bySite(needs, func(site history, n need) []period.Period {
		return keep(n.loaded[max(0, len(n.loaded)-1):], func(p period.Period) bool {
			return site.Dark && site.has(p) && !site.hasSealed(p) && !site.activeIn(p.End, c.now)
		})
	})
}

// HasLowerBound reports whether a filter rules out the distant past.
func (c *Calendar) HasLowerBound(passed []string) bool {
	f := filterOf(passed)
	return slices.ContainsFunc(c.layouts, func(l layout) bool { return !f.passesAny(l.longAgo) })
}

// isOpen reports whether a filter has no upper bound in any layout.
func (c *Calendar) isOpen(f filter) bool {
	return !slices.ContainsFunc(c.layouts, func(l layout) bool { return !l.isOpen(f) })
}

// hasBound reports whether a filter rules out either the distant past or the distant future.
func (c *Calendar) hasBound(passed []string) bool {
	f := filterOf(passed)
	return slices.ContainsFunc(c.layouts, func(l layout) bool { return !f.passesAny(l.longAgo) || !f.passesAny(l.farOff) })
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

// hasGoneOn reports whether a site has loaded or sealed a later period.
func (c *Calendar) hasGoneOn(site history, p period.Period) bool {
	return site.activeIn(p.End, c.now.Add(soon))
}

// owes reports whether a site lacks a period that it should be expected to load: any since its first. No silence,
// however long, says that it has stopped. Newest is what firstNightOf gives for the periods that the filter needs.
func (c *Calendar) owes(site history, p period.Period, newest time.Time) bool {
	if len(site.signs) == 0 {
		return site.isExpected() && p.Start.Equal(newest) && !site.hasSealed(p) // its first load is late
	}
	began := site.signs[0].Start
	if c.stray[p.Start] { // it may be one of a few old days, and so may the site's first
		began = site.earliest
	}
	return began.Before(p.End) && !site.has(p) && !c.skipsHour(site, p)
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
		hasHour := func(h history) bool { // a seal shows no habit, and nor does a whole day
			return slices.ContainsFunc(h.loaded[firstFrom(h.loaded, p.Start.Add(apart)):firstFrom(h.loaded, p.End.Add(apart))], func(q period.Period) bool { return lengthOf(q) < day })
		}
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
