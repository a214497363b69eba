// Package await decides which sites a job must wait for, on a table that is
// partitioned by date or time and has no declared seals.
//
// Nothing but a seal proves that a site has loaded all it has. Without one, the
// only evidence is habit: a site that had rows for the days before, and has none
// for this one, is probably late. The caller builds a Calendar from the table,
// has the planner try the job's filters on the calendar's Candidates, and gives
// the outcome to Late. The package is pure.
package await

import (
	"cmp"
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/period"
	"braid/internal/piece"
)

const (
	day = 24 * time.Hour
	// A site has loaded lately if it has a partition from at most this long before.
	// It spans a holiday week with both its weekends.
	lately = 10 * day
	// A longer silence than this breaks a site's history in two. So one partition
	// with a mistyped year does not make the site owe all the days since.
	longestGap = 90 * day
	// A job waits for a partition that no site has only if it begins this soon after
	// the job's clock. Time zones are up to 14 hours ahead of UTC.
	soon = day
	// mostUnloaded bounds the partitions that no site has and that are tried on a
	// filter, in each direction. It is ten days of quarter hours.
	mostUnloaded = 960
)

// A Site is what one site has done with a table. Partitions may repeat.
type Site struct {
	Name piece.Site
	// Loaded are the partitions that it has loaded or attached itself.
	Loaded []string
	// Empty are partitions of which it has no rows: its files had none, or they were dropped.
	// They show that it loads the table, but only a seal says that there is nothing to wait for.
	Empty  []string
	Sealed []string
	// Failed are the partitions of its loads that have failed, and have not been made good.
	Failed []string
	// Declared says that an administrator has named it as one of the table's sites.
	Declared bool
	// Excused says that it can load no more. Its partitions still show which exist.
	Excused bool
	// Dark says that it is out of reach, so that a load there could not even begin.
	Dark bool
}

// BySecondDate takes the date that a Calendar goes by out of each partition, which leaves any other, as in
// order_date=.../load_date=... A filter may name that one instead.
func BySecondDate(sites []Site) []Site {
	rest := func(partitions []string) (others []string) {
		for _, name := range partitions {
			if first, dated := period.Parse(name); dated && first.Name != name {
				terms := strings.Split(first.Name, "/")
				others = append(others, strings.Join(slices.DeleteFunc(strings.Split(name, "/"), func(term string) bool { return slices.Contains(terms, term) }), "/"))
			}
		}
		return others
	}
	sites = slices.Clone(sites)
	for i := range sites {
		sites[i].Loaded, sites[i].Empty, sites[i].Failed = rest(sites[i].Loaded), rest(sites[i].Empty), rest(sites[i].Failed)
	}
	return sites
}

// A Calendar is a table's partitions, in time.
type Calendar struct {
	now   time.Time
	sites []history
	// loaded are the periods that some site has, the oldest first.
	loaded []period.Period
	// unloaded are those around the newest that no site has, the oldest first.
	unloaded []period.Period
	// A filter that passes any of longAgo or of farOff has no bound on that side. One that
	// passes ahead, the first period that cannot be due yet, has none that matters.
	longAgo, farOff []period.Period
	ahead           period.Period
	// step is the least time between two periods, and window is lately for this table.
	step, window time.Duration
	// stray has the start of each period that comes long after the one before it, and
	// that none follows soon. It is probably mistyped, even if it is not in the future.
	stray map[time.Time]bool
}

// A history is one site's periods.
type history struct {
	Site
	// active are the periods that it has loaded or sealed, the oldest first.
	active []period.Period
	// starts are those of the periods that it has loaded, and ends their ends.
	starts, ends []time.Time
	seals        []period.Period
	labels       []string
}

// NewCalendar reads a table's partitions, for a job whose clock says now. It
// reports false unless most of them have a date.
func NewCalendar(sites []Site, now time.Time) (*Calendar, bool) {
	periods, undated := map[string]period.Period{}, map[string]bool{}
	for _, site := range sites {
		for _, name := range site.Loaded {
			if _, seen := periods[name]; seen || undated[name] {
				continue
			}
			if p, ok := period.Parse(name); ok {
				periods[name] = p
			} else {
				undated[name] = true
			}
		}
	}
	if len(periods) == 0 || len(periods) < len(undated) {
		return nil, false
	}
	grain := align(periods)
	c := &Calendar{now: now}
	for _, site := range sites {
		c.sites = append(c.sites, historyOf(site, periods))
	}
	c.loaded = slices.SortedFunc(maps.Values(periods), byStart)
	c.loaded = slices.CompactFunc(c.loaded, func(a, b period.Period) bool { return a.Name == b.Name })
	c.findRhythm()
	c.addUnloaded(grain)
	return c, true
}

func byStart(a, b period.Period) int {
	return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Name, b.Name))
}

// align finds how long the table's periods are, up to a day, and stretches those
// that name only an instant to that length. Timestamps that keep to no beat, such
// as the times at which each site's export ran, are compared by their day.
func align(periods map[string]period.Period) (grain time.Duration) {
	grain = day
	for _, beat := range []time.Duration{day, time.Hour, 30 * time.Minute, 15 * time.Minute, 5 * time.Minute} {
		keeps := true
		for _, p := range periods {
			keeps = keeps && p.Start.Truncate(beat).Equal(p.Start)
		}
		if keeps {
			grain = beat
			break
		}
	}
	for name, p := range periods {
		if p.End.Sub(p.Start) < min(grain, time.Hour) {
			p.Start = p.Start.Truncate(grain)
			p.End = p.Start.Add(grain)
			periods[name] = p
		}
	}
	return grain
}

func historyOf(site Site, periods map[string]period.Period) history {
	h := history{Site: site}
	for _, name := range site.Loaded {
		if p, ok := periods[name]; ok {
			h.active, h.labels = append(h.active, p), append(h.labels, p.Labels)
			h.starts, h.ends = append(h.starts, p.Start), append(h.ends, p.End)
		}
	}
	for _, name := range site.Empty {
		if p, ok := period.Parse(name); ok {
			h.active = append(h.active, p)
		}
	}
	for _, name := range site.Sealed {
		if p, ok := period.Parse(name); ok {
			h.active, h.seals = append(h.active, p), append(h.seals, p)
		}
	}
	slices.SortFunc(h.active, byStart)
	slices.SortFunc(h.starts, time.Time.Compare)
	slices.SortFunc(h.ends, time.Time.Compare)
	h.labels = slices.Compact(slices.Sorted(slices.Values(h.labels)))
	return h
}

// findRhythm sets step, window and stray.
func (c *Calendar) findRhythm() {
	var starts []time.Time
	for _, p := range c.loaded {
		if !p.Start.After(c.now) {
			starts = append(starts, p.Start)
		}
	}
	starts = slices.Compact(starts)
	for i := 1; i < len(starts); i++ {
		if gap := starts[i].Sub(starts[i-1]); i == 1 || gap < c.step {
			c.step = gap
		}
	}
	c.window, c.stray = max(lately, 2*c.step, 2*c.loaded[0].End.Sub(c.loaded[0].Start)), map[time.Time]bool{}
	for i := 1; i < len(starts); i++ {
		c.stray[starts[i]] = starts[i].Sub(starts[i-1]) > c.window && (i+1 == len(starts) || starts[i+1].Sub(starts[i]) > c.window)
	}
}

// current reports whether a period may be taken for the table's present: it is
// neither in the future nor a stray.
func (c *Calendar) current(p period.Period) bool { return !p.Start.After(c.now) && !c.stray[p.Start] }

// addUnloaded makes up the periods that a filter may name before any site has them.
func (c *Calendar) addUnloaded(grain time.Duration) {
	newest, shortest := c.loaded[0], c.loaded[0]
	taken := map[time.Time]bool{}
	for _, p := range c.loaded {
		if taken[p.Start] = true; c.current(p) {
			newest = p
		}
		if len(p.Name) <= len(shortest.Name) {
			shortest = p // it shows whether numbers have leading zeros
		}
	}
	length := newest.End.Sub(newest.Start)
	next := func(start time.Time) time.Time {
		if length > day { // months and years differ in length
			return shortest.At(start).End
		}
		return start.Add(grain)
	}
	start, last := newest.Start, newest.Start.Add(c.window)
	if length <= day {
		start, last = start.Add(-min(lately, mostUnloaded*grain)), start.Add(min(c.window, mostUnloaded*grain))
	}
	for ; !start.After(last) && !start.After(c.now.Add(soon)); start = next(start) {
		if !taken[start] {
			c.unloaded = append(c.unloaded, shortest.At(start))
		}
		if !start.After(c.now) {
			c.ahead = shortest.At(next(start))
		}
	}
	c.longAgo, c.farOff = samplesOf(1900, shortest, grain), samplesOf(2199, shortest, grain)
}

// samplesOf lists periods of a year with every month, day of the month, day of the week and time of day. A filter
// such as hour = 6 passes some of them, and is then not taken to name each six o'clock up to tomorrow's.
func samplesOf(year int, like period.Period, grain time.Duration) (samples []period.Period) {
	first := time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC)
	for i := range 31 {
		samples = append(samples, like.At(first.AddDate(0, 0, i)), like.At(first.AddDate(0, i%12, 0)))
	}
	for since := grain; since < day; since += grain {
		samples = append(samples, like.At(first.Add(since)))
	}
	slices.SortFunc(samples, byStart)
	return slices.CompactFunc(samples, func(a, b period.Period) bool { return a.Name == b.Name })
}

// Candidates lists the partitions that the job's filters must be tried on. Each
// gives only some of the columns: a filter passes it unless it rules those values out.
func (c *Calendar) Candidates() (partitions []string) {
	for _, p := range slices.Concat(c.loaded, c.unloaded, c.longAgo, c.farOff, []period.Period{c.ahead}) {
		partitions = append(partitions, p.Name)
	}
	for _, site := range c.sites {
		partitions = slices.Concat(partitions, site.labels, site.Failed)
	}
	return slices.Compact(slices.Sorted(slices.Values(partitions)))
}
