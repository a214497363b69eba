package await

// This file makes up the periods that no site has, so that a job's filters can be tried on them.

import (
	"fmt"
	"slices"
	"time"

	"braid/internal/base/period"
)

// longestFilled is the longest gap whose every day is made up. Only a mistyped year leaves a longer one.
const longestFilled = 3660 * day

// A layout is one way to name periods: by certain columns, and with a certain length. Sites may differ
// in theirs, and may change them. A filter may bound one layout and say nothing of another, so each is judged apart.
type layout struct {
	// like has the shortest name, which shows whether numbers have leading zeros.
	like period.Period
	// loaded are the periods that some site has, and unloaded some that none has, the oldest first.
	loaded, unloaded []period.Period
	// times has, for each day on which loaded periods begin, how long after midnight they do.
	times map[time.Time][]time.Duration
	// live says that some site's newest period has this layout, so that more are to be expected.
	live bool
	// A filter that passes any of longAgo or of farOff has no bound on that side. One that
	// passes several of ahead has none that matters.
	longAgo, ahead, farOff []period.Period
}

func lengthOf(p period.Period) time.Duration { return p.End.Sub(p.Start) }

func timeOfDay(at time.Time) time.Duration { return at.Sub(at.Truncate(day)) }

// shapeOf is the same for all periods of a layout, though months and years differ in length.
func shapeOf(p period.Period) string {
	length := lengthOf(p)
	if length > day {
		length = length.Round(30 * day)
	}
	return fmt.Sprint(p.Columns(), length)
}

// layoutsOf groups some sorted periods.
func layoutsOf(loaded []period.Period) (layouts []layout) {
	places := map[string]int{}
	for _, p := range loaded {
		shape := shapeOf(p)
		if _, known := places[shape]; !known {
			places[shape], layouts = len(layouts), append(layouts, layout{like: p, times: map[time.Time][]time.Duration{}})
		}
		l, midnight := &layouts[places[shape]], p.Start.Truncate(day)
		// A writer may have gone over to a spelling that the old one does not give.
		if len(p.Name) <= len(l.like.Name) || !l.like.SpellsAlike(p) {
			l.like = p
		}
		l.loaded = append(l.loaded, p)
		if !slices.Contains(l.times[midnight], timeOfDay(p.Start)) {
			l.times[midnight] = append(l.times[midnight], timeOfDay(p.Start))
		}
	}
	return layouts
}

// makeUp gives a layout its unloaded periods and its samples. A live layout goes on until tomorrow, and any other until its successor began.
func (c *Calendar) makeUp(l *layout) {
	own := keep(l.loaded, c.current)
	if len(own) == 0 {
		own = l.loaded[:1]
	}
	first, newest, until := own[0], own[len(own)-1], c.now.Add(soon)
	if i := slices.IndexFunc(c.loaded, func(p period.Period) bool { return p.Start.After(newest.Start) }); !l.live && i >= 0 {
		until = slices.MinFunc([]time.Time{until, c.loaded[i].Start.Add(-1)}, time.Time.Compare)
	} else if !l.live {
		until = newest.Start
	}
	grain := max(c.grain, min(lengthOf(newest), day))
	ahead := c.now.Add(distant).Truncate(day)
	l.ahead = samplesFrom(ahead, l.like, grain)
	if lengthOf(newest) > day {
		for at := startOf(c, first); !at.After(until); at = l.like.At(at).End {
			l.addUnloaded(at)
		}
	} else {
		c.makeUpDays(l, startOf(c, first), first.Start, newest.Start, until, grain)
		l.ahead = sortedSet(append(l.ahead, samplesFrom(ahead.Add(day), l.like, grain)...))
	}
	newYear := func(year int) time.Time { return time.Date(year, 1, 1, 0, 0, 0, 0, time.UTC) }
	l.longAgo, l.farOff = samplesFrom(newYear(1900), l.like, grain), samplesFrom(newYear(2199), l.like, grain)
}

// makeUpDays gives every part to the days near the newest period and near the job's clock. Any other day
// has those of the last loaded day before it or, deep in a gap, only the first of them. One before the first loaded day has that day's.
func (c *Calendar) makeUpDays(l *layout, from, first, newest, until time.Time, grain time.Duration) {
	var parts []time.Duration
	for since := time.Duration(0); since < day; since += grain {
		parts = append(parts, since)
	}
	near, last := min(distant, mostUnloaded*grain)+day, first.Truncate(day)
	for midnight := from.Truncate(day); !midnight.After(until); midnight = midnight.Add(day) {
		times, silence := l.times[last], midnight.Sub(last)
		if l.times[midnight] != nil {
			last = midnight
		}
		switch {
		case midnight.Sub(newest).Abs() <= near || midnight.Sub(c.now).Abs() <= near:
			times = parts
		case silence > longestGap+day && c.now.Sub(midnight) > triedBack && (midnight.After(newest) || silence > longestFilled):
			continue
		case silence > lately:
			times = times[:1]
		}
		for _, since := range times {
			if at := midnight.Add(since); !at.After(until) {
				l.addUnloaded(at)
			}
		}
	}
}

func (l *layout) addUnloaded(start time.Time) {
	if slices.Contains(l.times[start.Truncate(day)], timeOfDay(start)) {
		return
	}
	p := l.like.At(start)
	if length := lengthOf(l.like); length <= day { // a timestamp stands for its period
		p.End = start.Add(length)
	}
	l.unloaded = append(l.unloaded, p)
}

// isOpen reports whether a filter has no upper bound that matters.
func (l layout) isOpen(f filter) bool {
	return f.passesAny(l.farOff) || len(keep(l.ahead, f.passes)) > 1
}

// isUsualHour reports whether a part of a day was loaded on the last day before, or on the first day if that is later. A
// day of which every site has only the morning is then not taken for complete.
func (l layout) isUsualHour(p period.Period) bool {
	first := firstFrom(l.loaded, p.Start.Truncate(day))
	like := l.loaded[max(0, first-1)].Start.Truncate(day)
	return lengthOf(p) < day && !like.Equal(p.Start.Truncate(day)) && slices.Contains(l.times[like], timeOfDay(p.Start))
}

// keptTimes gives the test of whether a period begins at a time of day at which a loaded one does. Any may, until there are enough days to tell.
func (l layout) keptTimes() func(period.Period) bool {
	kept := map[time.Duration]bool{}
	for _, p := range l.loaded {
		kept[timeOfDay(p.Start)] = true
	}
	return func(p period.Period) bool { return len(l.times) < usualAfter || kept[timeOfDay(p.Start)] }
}

// firstFrom finds the first of some sorted periods that does not begin before a time.
func firstFrom(periods []period.Period, from time.Time) int {
	i, _ := slices.BinarySearchFunc(periods, from, func(p period.Period, from time.Time) int { return p.Start.Compare(from) })
	return i
}
