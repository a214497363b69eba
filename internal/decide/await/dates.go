package await

// This file judges a table by all of its dates. Most tables have one. In one such as due=.../made=..., either may be the
// date that comes with each night's load, and the partitions cannot show which: forecasts, cohorts and orders with their
// deliveries can have the very same ones. So a site owes the values of both, unless a declaration names one.
// See journal/two-dates.md.

import (
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// Dates are the calendars of a table.
type Dates struct {
	// First is the calendar of the date by which rows expire.
	First *Calendar
	// readings has one for each date that may come with the nights.
	readings []reading
	// several says that a partition has a second date, which may keep it when its night is old.
	several bool
}

// A reading takes one date for the nights'. The others count only for a filter that bounds them.
type reading struct {
	nights *Calendar
	others []*Calendar
	// column is the one that a declaration would name.
	column string
	// partitions are the whole names of those that are loaded, if there are other dates.
	partitions []string
}

// NewDates is Read and Partitions.Dates in one.
func NewDates(sites []Site, now time.Time, declared string) (Dates, bool) {
	return Read(sites).Dates(now, declared)
}

func datesOf(all []*Calendar, sites []Site, now time.Time, declared string) (Dates, bool) {
	if len(all) == 0 {
		return Dates{}, false
	}
	nights := slices.DeleteFunc(slices.Clone(all), func(c *Calendar) bool { return !c.dateColumns().Has(declared) })
	if len(nights) == 0 {
		nights = slices.DeleteFunc(slices.Clone(all), func(c *Calendar) bool { return c.looksLikeAnID() && slices.ContainsFunc(all, c.isFarBeside) })
	}
	d := Dates{First: all[0], several: len(slices.DeleteFunc(slices.Clone(all), (*Calendar).looksLikeAnID)) > 1}
	for _, c := range nights {
		d.readings = append(d.readings, readingBy(c, all, sites, now))
	}
	return d, true
}

// readingBy takes one of the calendars for the nights', and gives it the partitions' hours.
func readingBy(own *Calendar, all []*Calendar, sites []Site, now time.Time) reading {
	r, clock := reading{nights: own, column: own.loaded[len(own.loaded)-1].Columns()[0]}, all[0].clockColumns()
	by := func(c *Calendar, columns period.Columns, sites []Site, now time.Time) *Calendar {
		var rest period.Columns
		for _, other := range all {
			rest = append(rest, slices.DeleteFunc(slices.Clone(other.columns), columns.Has)...)
		}
		if again, dated := calendarBy(columns, without(sites, rest), now); dated {
			return again
		}
		return c
	}
	if own != all[0] && len(clock) > 0 {
		r.nights = by(own, slices.Concat(own.columns, clock), sites, now)
	}
	// The times of the loads say when a night is usually there, and nothing of another date.
	untimed := slices.Clone(sites)
	for i := range untimed {
		untimed[i].Arrived = nil
	}
	for _, c := range all {
		if c == own || c.looksLikeAnID() || c.isFarBeside(own) {
			continue
		}
		// A date of billing may run ahead of the nights', and its next one is then due as much sooner.
		lead := c.loaded[len(c.loaded)-1].Start.Sub(own.loaded[len(own.loaded)-1].Start)
		if lead < 0 || lead > longestGap {
			lead = 0
		}
		r.others = append(r.others, by(c, slices.DeleteFunc(slices.Clone(c.columns), clock.Has), untimed, own.now.Add(lead)))
	}
	if len(r.others) > 0 {
		r.partitions = loadedAtAny(sites)
	}
	return r
}

func withoutColumns(name string, columns period.Columns) string {
	return strings.Join(slices.DeleteFunc(strings.Split(name, "/"), func(term string) bool {
		column, _, _ := strings.Cut(term, "=")
		return columns.Has(column)
	}), "/")
}

// without takes some columns out of the names of the sites' partitions.
func without(sites []Site, columns period.Columns) (rest []Site) {
	shortenAll := func(names []string, times []time.Time) (shorter []string, theirTimes []time.Time) {
		for i, name := range names {
			if name = withoutColumns(name, columns); name == "" {
				continue
			}
			if shorter = append(shorter, name); i < len(times) {
				theirTimes = append(theirTimes, times[i])
			}
		}
		return shorter, theirTimes
	}
	for _, site := range sites {
		site.Loaded, site.Arrived = shortenAll(site.Loaded, site.Arrived)
		site.Deliveries = slices.Clone(site.Deliveries)
		for i, d := range site.Deliveries {
			site.Deliveries[i].Partition = withoutColumns(d.Partition, columns)
		}
		site.Empty, _ = shortenAll(site.Empty, nil)
		site.Sealed, _ = shortenAll(site.Sealed, nil)
		rest = append(rest, site)
	}
	return rest
}

// clockColumns are those that hold only an hour or a minute.
func (c *Calendar) clockColumns() period.Columns { return c.loaded[len(c.loaded)-1].ClockColumns() }

func (c *Calendar) dateColumns() period.Columns {
	return slices.DeleteFunc(slices.Clone(c.columns), c.clockColumns().Has)
}

// looksLikeAnID reports whether only digits make the values dates, and each site has a single one, as in depot=20190410.
func (c *Calendar) looksLikeAnID() bool {
	return c.loaded[0].MayBeAnID() && !slices.ContainsFunc(c.sites, func(h history) bool { return len(distinct(h.starts)) > 1 })
}

// isFarBeside reports whether all of this date's values are much farther from the present than the other's newest. That alone
// does not show that it is no night's: last year's nights may be loaded today, with a date of expiry that is a year after each.
func (c *Calendar) isFarBeside(other *Calendar) bool {
	limit := other.now.Sub(other.loaded[len(other.loaded)-1].Start).Abs()
	return !slices.ContainsFunc(c.loaded, func(p period.Period) bool { return other.now.Sub(p.Start).Abs()-longestGap <= limit })
}

// Undeclared names a column of each date that may come with the nights, if there are several.
func (d Dates) Undeclared() (columns []string) {
	for _, r := range d.readings {
		columns = append(columns, r.column)
	}
	if len(columns) < 2 {
		return nil
	}
	return columns
}

// GoesBy reports whether jobs wait for just one date, and the column is a part of it.
func (d Dates) GoesBy(column string) bool {
	return len(d.readings) == 1 && d.readings[0].nights.dateColumns().Has(column)
}

func (d Dates) calendars() []*Calendar {
	all := []*Calendar{d.First}
	for _, r := range d.readings {
		all = append(all, slices.DeleteFunc(append([]*Calendar{r.nights}, r.others...), func(c *Calendar) bool { return c == d.First })...)
	}
	return all
}

// Candidates lists the partitions that the job's filters must be tried on. Beyond are those of them that lie far in the future.
func (d Dates) Candidates() (partitions, beyond []string) {
	for _, c := range d.calendars() {
		partitions = append(partitions, c.Candidates()...)
		for _, l := range c.layouts {
			for _, p := range slices.Concat(l.ahead, l.farOff) {
				beyond = append(beyond, p.Name)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(partitions))), slices.Compact(slices.Sorted(slices.Values(beyond)))
}

// A Judgement says what a job's input lacks. Each map gives periods by site, as the Calendar's method of that name does.
type Judgement struct {
	Late, LateLabels, Unreached map[piece.Site][]string
	// Open has the periods to which sites may still add, since they deliver piece by piece.
	Open map[piece.Site][]string
	// Labels has, for each site of LateLabels, one that it lacks beside others that the job reads.
	Labels map[piece.Site]string
	Doubts []string
}

// Judge gives what any reading waits for. Expired tells whether retention has passed a partition of the first date.
// A site that is late by several dates is listed by one, and by the next once it has made that good.
func (d Dates) Judge(filters Filters, expired func(partition string) bool) Judgement {
	j := Judgement{Late: map[piece.Site][]string{}, LateLabels: map[piece.Site][]string{}, Unreached: map[piece.Site][]string{}, Labels: map[piece.Site]string{}}
	j.Open = map[piece.Site][]string{}
	add := func(to, found map[piece.Site][]string, c *Calendar) {
		for site, names := range found {
			// Sites keep different nights from before retention's horizon, since a partition stays until all of its dates are old.
			names = slices.DeleteFunc(names, func(name string) bool { return expired(d.asFirst(c, name)) })
			if len(to[site]) == 0 && len(names) > 0 {
				to[site] = names
			}
		}
	}
	for _, r := range d.readings {
		needs := r.nights.needs(Filters{Read: filters.Read, Asked: slices.Concat(filters.Asked, r.nightsNamedByOthers(filters.Asked)), Until: filters.Until})
		periods, labels := r.nights.lateLabels(needs)
		add(j.Late, r.nights.late(needs, filters.Offset), r.nights)
		add(j.LateLabels, periods, r.nights)
		add(j.Open, r.nights.bySite(needs, openPeriods{r.nights, filters.Offset}.neededOf), r.nights)
		add(j.Unreached, r.nights.unreached(needs), r.nights)
		maps.Copy(j.Labels, labels)
		j.Doubts = append(j.Doubts, r.nights.doubts(needs)...)
	}
	for _, r := range d.readings {
		for _, other := range r.others {
			bounded := slices.DeleteFunc(slices.Clone(filters.Asked), func(passed []string) bool { return !other.hasBound(passed) })
			add(j.Late, other.Late(Filters{Asked: bounded}), other)
		}
	}
	for _, r := range d.readings {
		for site, names := range r.nights.stillSkipped(filters) {
			if len(j.Late[site]) == 0 {
				j.Late[site] = names
			}
		}
	}
	j.Doubts = slices.Compact(slices.Sorted(slices.Values(j.Doubts)))
	return j
}

// asFirst spells a calendar's period as the same time of the first date.
func (d Dates) asFirst(c *Calendar, name string) string {
	if c == d.First {
		return name
	}
	p, _ := c.columns.Parse(name)
	return d.First.loaded[0].At(p.End.Add(-1)).Name
}

// nightsNamedByOthers narrows each filter that has an upper bound on another date to the nights whose loaded partitions it passes.
// A job on billed = X then needs the usual hours of the day that is billed on X, as one that names that day does.
func (r reading) nightsNamedByOthers(asked [][]string) (narrowed [][]string) {
	for _, other := range r.others {
		for _, passed := range asked {
			f := filterOf(passed)
			if other.isOpen(f) {
				continue
			}
			days := map[time.Time]bool{}
			for _, name := range r.partitions {
				if p, dated := other.columns.Parse(name); dated && f[p.Name] {
					if night, dated := r.nights.columns.Parse(name); dated {
						days[night.Start.Truncate(day)] = true
					}
				}
			}
			narrowed = append(narrowed, slices.DeleteFunc(slices.Clone(passed), func(name string) bool {
				p, dated := r.nights.columns.Parse(name)
				return dated && !days[p.Start.Truncate(day)]
			}))
		}
	}
	return narrowed
}
