package await

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

const (
	day = 24 * time.Hour
	// A site's hours of the day are compared over so long. It spans a holiday week with both its weekends.
	lately = 10 * day
	// A date that is farther than this from the present and from every other is taken for mistyped.
	longestGap = 90 * day
	// A job waits for a partition that no site has only if it begins this soon after
	// the job's clock. Time zones are up to 14 hours ahead of UTC.
	soon, farthestZone = day, 14 * time.Hour
	// A filter that goes on for longer than this after the job's clock asks for whatever has come.
	// It is more than a month, so that the end of this month is a bound.
	distant = 40 * day
	// Periods that no site has are tried on a filter as far back as this from the job's clock.
	triedBack = 400 * day
	// mostUnloaded bounds the parts of days that are tried, on each side of the newest period and of the
	// job's clock. It is ten days of quarter hours. Beyond it, one a day is tried.
	mostUnloaded = 960
)

// A Site is what one site has done with a table. Partitions may repeat.
type Site struct {
	Name piece.Site
	// Loaded are the partitions that it has loaded or attached itself.
	Loaded []string
	// Arrived says when each of those was loaded, or is zero where that is not known.
	Arrived []time.Time
	// Empty are partitions of which it has no rows: its files had none, or they were dropped.
	// They show that it loads the table, but only a seal says that there is nothing to wait for.
	Empty  []string
	Sealed []string
	// Through is the time before which it has said that it has delivered everything, or zero.
	Through time.Time
	// WriterStates says that Through is renewed with each commit, so that all after it is still open.
	WriterStates bool
	// Deliveries say how its rows came. Of many into one partition, the first ManyDeliveries are enough.
	Deliveries []Delivery
	// ByRowTime says that its partitions are ranges of a time in the rows, as an Iceberg table's may be.
	ByRowTime bool
	// Skipped are periods that it still owed when retention passed them; see Dates.Skipped.
	Skipped []string
	// Lacking are partitions of its usual labels that it owed when retention last moved on; see Dates.Lacking.
	Lacking []string
	// Withdrawn are periods that were taken out of the table on purpose. Only a filter that names one needs it again.
	Withdrawn []string
	// Expiry is the table's, and the same for all of its sites.
	Expiry Expiry
	// Declared says that an administrator has named it as one of the table's sites.
	Declared bool
	// Excused says that it has been removed, or left out of the table's declaration. Its partitions still show which exist.
	Excused bool
	// Dark says that it is out of reach, so that a load there could not even begin.
	Dark bool
}

// A Calendar is a table's partitions, in time.
type Calendar struct {
	now     time.Time
	columns period.Columns
	sites   []history
	// grain is how long the periods are, up to a day.
	grain time.Duration
	// arrivals has, by the start of each period, when its first rows were loaded, or zero if that is not known.
	arrivals map[time.Time]time.Time
	// loaded are the periods that some site has, the oldest first.
	loaded []period.Period
	// days has the midnight before the start of each.
	days    map[time.Time]bool
	layouts []layout
	// reached is how far the table has come. A period before it that no site has was passed over.
	reached   time.Time
	withdrawn []period.Period
	expiry    Expiry
	// ownTimes are other names of some periods, loaded or not; see addOwnTimes.
	ownTimes []period.Period
	// step is the least time between two periods, if there are enough to show a rhythm.
	step time.Duration
	// monthly says that the periods are months or longer, though they may be named by their first days.
	monthly bool
	// steady says that the table has seldom missed its beat, and nightly that it has lately been loaded night by night.
	steady, nightly bool
	// steadyBefore says that it was steady by its expired days too.
	steadyBefore bool
	// stray has the start of each period that is probably mistyped.
	stray map[time.Time]bool
	// lag is the least time from the start of a day to its first load, or zero unless the table has been loaded night by night.
	lag time.Duration
}

// NewCalendar reads a table's partitions, for a job whose clock says now. It
// reports false unless most of them have a date.
func NewCalendar(sites []Site, now time.Time) (*Calendar, bool) { return calendarBy(nil, sites, now) }

// calendarBy chooses the columns of the date itself if it is given none.
func calendarBy(columns period.Columns, sites []Site, now time.Time) (*Calendar, bool) {
	c, dated := readCalendar(columns, sites)
	if !dated {
		return nil, false
	}
	return c.at(now), true
}

// readCalendar does the part of that which needs no clock.
func readCalendar(columns period.Columns, sites []Site) (*Calendar, bool) {
	names := loadedAtAny(sites)
	if columns == nil {
		columns = period.ColumnsOf(names)
	}
	c, periods := &Calendar{columns: columns}, map[string]period.Period{}
	for _, name := range names {
		if p, dated := c.columns.Parse(name); dated {
			periods[name] = p
		}
	}
	if len(periods) == 0 || 2*len(periods) < len(names) {
		return nil, false
	}
	sites = slices.Clone(sites)
	for i, site := range sites {
		sites[i] = withoutUntimed(site, periods, columns)
	}
	timed := filterOf(loadedAtAny(sites))
	if maps.DeleteFunc(periods, func(name string, _ period.Period) bool { return !timed[name] }); len(periods) == 0 {
		return nil, false
	}
	c.grain, c.expiry = align(periods, sites), expiryBy(columns, sites)
	c.loaded = slices.SortedFunc(maps.Values(periods), byStart)
	c.loaded = slices.CompactFunc(c.loaded, func(a, b period.Period) bool { return a.Name == b.Name })
	c.arrivals, c.layouts, c.days = arrivalsOf(sites, periods), layoutsOf(c.loaded), map[time.Time]bool{}
	for _, p := range c.loaded {
		c.days[p.Start.Truncate(day)] = true
	}
	var withdrawn []string
	for _, site := range sites {
		withdrawn = append(withdrawn, site.Withdrawn...)
	}
	c.withdrawn = c.parseAll(slices.Compact(slices.Sorted(slices.Values(withdrawn))))
	labels := labeller{}
	for _, site := range sites {
		c.sites = append(c.sites, c.historyOf(site, periods, labels))
	}
	return c, true
}

// at gives a copy of what readCalendar made, with a clock. Its cost goes by the table's periods, and not by its partitions.
func (c Calendar) at(now time.Time) *Calendar {
	if c.now = now; c.loaded[0].Start.After(now.Add(soon)) { // the clock is wrong, or the dates are made up
		c.now = c.loaded[len(c.loaded)-1].Start
	}
	c.findRhythm()
	c.findLag()
	c.sites, c.layouts = slices.Clone(c.sites), slices.Clone(c.layouts)
	isStray := func(p period.Period) bool { return c.stray[p.Start] }
	for i := 0; i < len(c.sites) && slices.ContainsFunc(c.loaded, isStray); i++ {
		if usual := slices.DeleteFunc(slices.Clone(c.sites[i].signs), isStray); len(usual) > 0 {
			c.sites[i].signs, c.sites[i].active = usual, slices.DeleteFunc(slices.Clone(c.sites[i].active), isStray)
		}
	}
	c.findSteadiness()
	live := map[string]bool{}
	for _, site := range c.sites {
		own := keep(site.loaded, c.current)
		if len(own) == 0 {
			own = site.loaded
		}
		if len(own) > 0 {
			for _, p := range own[firstFrom(own, own[len(own)-1].Start):] {
				live[shapeOf(p)] = true
			}
		}
	}
	for _, p := range c.loaded {
		if end := p.Start.Add(min(lengthOf(p), day)); c.current(p) && end.After(c.reached) {
			c.reached = end
		}
	}
	for i := range c.layouts {
		c.layouts[i].live = live[shapeOf(c.layouts[i].like)]
		c.makeUp(&c.layouts[i])
	}
	c.addOwnTimes(c.grain)
	return &c
}

func loadedAtAny(sites []Site) (names []string) {
	for _, site := range sites {
		names = append(names, site.Loaded...)
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

func byStart(a, b period.Period) int {
	return cmp.Or(a.Start.Compare(b.Start), cmp.Compare(a.Name, b.Name))
}

// align finds how long the table's periods are, up to a day, and stretches those that name only an instant to that length.
func align(periods map[string]period.Period, sites []Site) (grain time.Duration) {
	var starts []time.Time
	for _, p := range periods {
		starts = append(starts, p.Start)
	}
	starts = distinct(starts)
	if grain = beatOf(starts, loadersOf(periods, sites)); grain == 0 {
		// The times at which each site's export ran are compared by their day or, if it runs many times a day, by their hour or by the slowest site's pace.
		for _, site := range sites {
			var times, days []time.Time
			for _, name := range site.Loaded {
				times, days = append(times, periods[name].Start), append(days, periods[name].Start.Truncate(day))
			}
			if len(distinct(times)) > 2*len(distinct(days)) {
				grain = max(grain, paceOf(distinct(times)))
			}
		}
		if grain = cmp.Or(grain, day); grain < time.Hour {
			for _, site := range sites {
				backdateLateRuns(periods, site.Loaded, grain)
			}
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

// backdateLateRuns moves a site's run that began late, and so shares its period with the next, to the period that it has left empty.
func backdateLateRuns(periods map[string]period.Period, names []string, pace time.Duration) {
	var times []time.Time
	for _, name := range names {
		times = append(times, periods[name].Start)
	}
	times, late := distinct(times), map[time.Time]bool{}
	for i := 1; i < len(times)-1; i++ {
		own := times[i].Truncate(pace)
		late[times[i]] = times[i+1].Truncate(pace).Equal(own) && own.Sub(times[i-1].Truncate(pace)) == 2*pace && times[i].Sub(times[i-1]) < pace*3/2
	}
	for _, name := range names {
		if p := periods[name]; late[p.Start] {
			p.Start, p.End = p.Start.Add(-pace/2), p.End.Add(-pace/2)
			periods[name] = p
		}
	}
}

// loadersOf lists, by the start of each period, the sites that have loaded it.
func loadersOf(periods map[string]period.Period, sites []Site) map[time.Time][]piece.Site {
	loaders := map[time.Time][]piece.Site{}
	for _, site := range sites {
		for _, name := range site.Loaded {
			if start := periods[name].Start; !slices.Contains(loaders[start], site.Name) {
				loaders[start] = append(loaders[start], site.Name)
			}
		}
	}
	return loaders
}

func distinct(times []time.Time) []time.Time {
	return slices.Compact(slices.SortedFunc(slices.Values(times), time.Time.Compare))
}

// beatOf finds the longest beat that some sorted times keep, or else gives zero. A few odd times, as from a run by hand, do not count.
func beatOf(starts []time.Time, loaders map[time.Time][]piece.Site) time.Duration {
	keeping := func(beat time.Duration) (n int) {
		for _, at := range starts {
			if at.Truncate(beat).Equal(at) {
				n++
			}
		}
		return n
	}
	round, inARow := keeping(5*time.Minute), 0
	for i := 1; i < len(starts); i++ {
		if starts[i].Sub(starts[i-1]) == time.Minute {
			inARow++
		}
	}
	switch {
	case 2*round > len(starts):
	case 2*inARow >= len(starts):
		return time.Minute
	default:
		return 0
	}
	for _, beat := range []time.Duration{day, time.Hour, 30 * time.Minute, 15 * time.Minute, 5 * time.Minute} {
		if onlyByHand(starts, loaders, beat) && !hidesUsualRun(starts, loaders, beat) {
			return beat
		}
	}
	return time.Minute
}

// onlyByHand reports whether the round times that are off a beat are few and far apart. The newest may be the first of a quicker beat,
// and sites that had the last one in common may have a weekly run, with which one of them is late.
func onlyByHand(starts []time.Time, loaders map[time.Time][]piece.Site, beat time.Duration) bool {
	const apart = 5 // places in the list
	round, last := slices.DeleteFunc(slices.Clone(starts), func(at time.Time) bool { return !at.Truncate(5 * time.Minute).Equal(at) }), -apart
	var before []piece.Site
	for i, at := range round {
		if at.Truncate(beat).Equal(at) {
			continue
		}
		if i-last < apart || i == len(round)-1 || len(round) < 2*apart || len(before) > 1 && len(loaders[at]) < len(before) {
			return false
		}
		last, before = i, loaders[at]
	}
	return true
}

// hidesUsualRun reports whether a run that sites have in common would stand in, at one of them, for the usual one of its period.
func hidesUsualRun(starts []time.Time, loaders map[time.Time][]piece.Site, beat time.Duration) bool {
	return slices.ContainsFunc(starts, func(at time.Time) bool {
		usual := loaders[at.Truncate(beat)]
		return len(loaders[at]) > 1 && len(usual) > 0 && slices.ContainsFunc(loaders[at], func(site piece.Site) bool { return !slices.Contains(usual, site) })
	})
}

// paceOf finds the step by which most of some sorted times follow each other, if an hour is a multiple of it. Otherwise it gives an hour.
func paceOf(times []time.Time) time.Duration {
	steps := map[time.Duration]int{}
	for i := 1; i < len(times); i++ {
		step := times[i].Sub(times[i-1])
		if steps[step]++; 4*steps[step] >= 3*len(times) && step >= time.Minute && time.Hour%step == 0 {
			return step
		}
	}
	return time.Hour
}

// findRhythm sets step, monthly and stray.
func (c *Calendar) findRhythm() {
	var starts []time.Time
	for _, p := range c.loaded {
		starts = append(starts, p.Start)
	}
	starts = slices.Compact(starts)
	for i := 1; i < len(starts); i++ {
		if gap := starts[i].Sub(starts[i-1]); i == 1 || gap < c.step {
			c.step = gap
		}
	}
	far := max(longestGap, 2*min(c.step, 366*day))
	c.stray = map[time.Time]bool{}
	for i, at := range starts {
		c.stray[at] = len(starts) > 1 && at.Sub(c.now).Abs() > far && (i == 0 || at.Sub(starts[i-1]) > far) && (i+1 == len(starts) || starts[i+1].Sub(at) > far)
	}
	if len(starts) < 3 {
		c.step = min(c.step, day)
	}
	c.monthly = c.step >= 28*day && !slices.ContainsFunc(starts, func(at time.Time) bool { return at.Day() != 1 })
}

func arrivalsOf(sites []Site, periods map[string]period.Period) map[time.Time]time.Time {
	first := map[time.Time]time.Time{}
	for _, site := range sites {
		for i, at := range site.Arrived {
			if p, dated := periods[site.Loaded[i]]; dated {
				keepEarliest(first, p.Start, at)
			}
		}
	}
	return first
}

func keepEarliest(first map[time.Time]time.Time, start, at time.Time) {
	if known, seen := first[start]; !seen || at.Before(known) {
		first[start] = at
	}
}

// findLag sets lag and nightly. It goes by the table's latest days. A history that was loaded all at once shows nothing.
func (c *Calendar) findLag() {
	since, first := c.newestOf(c.loaded).Add(-lately), map[time.Time]time.Time{}
	for start, at := range c.arrivals {
		if start.After(since) && !c.stray[start] {
			keepEarliest(first, start.Truncate(day), at)
		}
	}
	var nights []time.Time
	lag := longestGap
	for midnight, at := range first {
		nights, lag = append(nights, at.Truncate(day)), min(lag, at.Sub(midnight))
	}
	if c.nightly = len(distinct(nights)) >= usualAfter; c.nightly {
		c.lag = max(0, lag)
	}
}

// IsStray reports whether a partition is loaded, and so far from the present and from all others that its date may be mistyped.
func (c *Calendar) IsStray(partition string) bool {
	p, dated := c.columns.Parse(partition)
	return dated && c.stray[p.Start]
}

// WasPassedOver reports whether no site has rows of a partition's period, though the table has later ones.
func (c *Calendar) WasPassedOver(partition string) bool {
	p, dated := c.columns.Parse(partition)
	return dated && p.End.Before(c.reached) && !slices.ContainsFunc(c.loaded, overlapping(p))
}

func overlapping(p period.Period) func(period.Period) bool {
	return func(q period.Period) bool { return q.Start.Before(p.End) && p.Start.Before(q.End) }
}

// current reports whether a period may be taken for the table's present: it is
// neither in the future nor a stray.
func (c *Calendar) current(p period.Period) bool { return !p.Start.After(c.now) && !c.stray[p.Start] }

// addOwnTimes makes up the next partition of each site that exports at a time of its own within each period, since a filter may name just that time.
func (c *Calendar) addOwnTimes(grain time.Duration) {
	for _, site := range c.sites {
		if len(site.active) == 0 {
			continue
		}
		last := site.active[len(site.active)-1]
		if exact, _ := c.columns.Parse(last.Name); exact.Start.After(last.Start) && last.End.Sub(last.Start) == grain && !last.End.After(c.now.Add(soon)) {
			next := exact.At(exact.Start.Add(grain))
			next.Start, next.End = last.End, last.End.Add(grain)
			c.ownTimes = append(c.ownTimes, next)
		}
	}
}

// samplesFrom lists periods with every month, day of the month, day of the week and time of day. A filter
// such as hour = 6 passes some of them, and is then not taken to name each six o'clock up to tomorrow's.
func samplesFrom(first time.Time, like period.Period, grain time.Duration) (samples []period.Period) {
	for i := range 31 {
		samples = append(samples, like.At(first.AddDate(0, 0, i)), like.At(first.AddDate(0, i%12, 0)))
	}
	for since := grain; since < day; since += grain {
		samples = append(samples, like.At(first.Add(since)))
	}
	return sortedSet(samples)
}

func sortedSet(periods []period.Period) []period.Period {
	slices.SortFunc(periods, byStart)
	return slices.CompactFunc(periods, func(a, b period.Period) bool { return a.Name == b.Name })
}

// Candidates lists the partitions that the job's filters must be tried on. Each
// gives only some of the columns: a filter passes it unless it rules those values out.
func (c *Calendar) Candidates() (partitions []string) {
	periods := slices.Concat(c.loaded, c.ownTimes)
	for _, l := range c.layouts {
		periods = slices.Concat(periods, l.unloaded, l.longAgo, l.ahead, l.farOff)
	}
	for _, p := range periods {
		partitions = append(partitions, p.Name)
	}
	for _, site := range c.sites {
		listed := map[*string]bool{}
		for _, g := range site.gaps {
			partitions = append(partitions, g.name(), g.period.Name, cmp.Or(g.label, g.period.Name))
			if (g.firm || !c.hasGoneOn(site, g.period)) && len(g.others) > 0 && !listed[&g.others[0]] { // a period's gaps share the list
				partitions, listed[&g.others[0]] = append(partitions, g.others...), true
			}
		}
		partitions = append(partitions, site.labels...)
		for _, p := range site.skipped {
			partitions = append(partitions, p.Name)
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(partitions)))
}
