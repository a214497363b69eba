package await

// This file finds what is missing from the days that a site has begun: an hour, or a label such as region=us, that it
// delivers day after day. The site owes that on every later day, until it has sealed enough days in a row without it.

import (
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/partition"
	"braid/internal/base/period"
)

const (
	// usualAfter is how many days in a row make a habit, and how many sealed days in a row end one.
	usualAfter = 3
	// Deliveries that break off more often than once in so many times follow the data, as the folders of customers do, and not a schedule.
	seldom = 10
	week   = 7 * day
)

// A gap is something that a site usually delivers, and has neither loaded nor sealed.
type gap struct {
	period period.Period
	// label is empty if the period is an hour of which the site has nothing.
	label string
	// others are the labels that the period has.
	others []string
	// firm says that the site has a habit. Otherwise it merely had the label just before.
	firm bool
	// word says that the label cannot be a time or a counter; see period.Period.Labels.
	word bool
}

// name is that of the missing partition.
func (g gap) name() string { return strings.TrimSuffix(g.period.Name+"/"+g.label, "/") }

// A delivery is what a site has of one period.
type delivery struct {
	period period.Period
	items  []string // sorted
	sealed bool
}

func (d delivery) has(item string) bool {
	_, found := slices.BinarySearch(d.items, item)
	return found
}

// A series is deliveries that should resemble each other, the oldest first.
type series []delivery

// add must be given the periods in order, and sorted must follow. An empty item only shows that the period has begun.
func (s series) add(p period.Period, item string, site history) series {
	if len(s) == 0 || !s[len(s)-1].period.Start.Equal(p.Start) {
		s = append(s, delivery{period: p, sealed: site.hasSealed(p)})
	}
	if item != "" {
		s[len(s)-1].items = append(s[len(s)-1].items, item)
	}
	return s
}

func (s series) sorted() series {
	for i := range s {
		slices.Sort(s[i].items)
		s[i].items = slices.Compact(s[i].items)
	}
	return s
}

// isSteady reports whether so many breaks in so many deliveries are mishaps.
func isSteady(breaks, deliveries int) bool {
	return breaks < 2 || breaks < min(usualAfter, deliveries-1) || seldom*breaks <= deliveries
}

// isDayOfRest reports whether something is missing on the same weekday of other weeks too, and is never there on that weekday in the weeks around.
func isDayOfRest(midnight time.Time, has func(midnight time.Time) bool) bool {
	hasNear := func(at time.Time, step time.Duration) bool {
		return has(at.Add(step)) || has(at.Add(2*step)) || has(at.Add(3*step))
	}
	shown := false
	for apart := -4 * week; apart <= 4*week; apart += week {
		at := midnight.Add(apart)
		if has(at) {
			return false
		}
		shown = shown || apart != 0 && hasNear(at, -day) && hasNear(at, day)
	}
	return shown
}

// gaps lists the items that deliveries lack, as labels. None is firm unless the series is steady.
func (s series) gaps(sealed func(delivery, string) bool) (gaps []gap, steady bool) {
	places, breaks := map[string][]int{}, map[int]bool{}
	for i, d := range s {
		for _, item := range d.items {
			places[item] = append(places[item], i)
		}
	}
	for _, item := range slices.Sorted(maps.Keys(places)) {
		hasOn := func(midnight time.Time) bool {
			_, found := slices.BinarySearchFunc(places[item], midnight, func(i int, at time.Time) int { return s[i].period.Start.Truncate(day).Compare(at) })
			return found
		}
		s.eachAbsence(item, places[item], sealed, func(i, run int, habit bool) {
			if isDayOfRest(s[i].period.Start.Truncate(day), hasOn) {
				return
			}
			if run > 0 {
				breaks[i] = true
			}
			if habit || run >= min(usualAfter, i) {
				gaps = append(gaps, gap{period: s[i].period, label: item, others: s[i].items, firm: habit})
			}
		})
	}
	return gaps, isSteady(len(breaks), len(s))
}

// eachAbsence visits the unsealed deliveries that lack an item, if it is a habit or so many just before had it. Places are those that have it.
func (s series) eachAbsence(item string, places []int, sealed func(delivery, string) bool, visit func(i, run int, habit bool)) {
	first, span := places[0], places[len(places)-1]-places[0]+1
	habit := 2*len(places) > span && (len(places) >= usualAfter || len(places) > 1 && first == 0)
	run, excused := 0, 0
	for i := first; i < len(s) && (habit || i <= first+span); i++ {
		if s[i].has(item) {
			run, excused = run+1, 0
			habit = habit || run >= usualAfter
			continue
		}
		// If no item stays, they have all been succeeded by others, as week=1 is by week=2.
		habit = habit && (run == 0 || len(s[i].items) == 0 || slices.ContainsFunc(s[i-1].items, s[i].has))
		if sealed(s[i], item) {
			excused++
			habit = habit && excused < usualAfter
		} else if excused = 0; habit || run > 0 {
			visit(i, run, habit)
		}
		run = 0
	}
}

// missingHours finds the parts of days that a site has a habit of, and lacks on a day of which it has others.
func (h history) missingHours(layouts []layout) (missing []gap) {
	var days series
	for _, p := range h.loaded {
		if since := timeOfDay(p.Start); lengthOf(p) < day {
			p.Start, p.End = p.Start.Add(-since), p.End.Add(-since)
			days = days.add(p, since.String(), history{})
		}
	}
	hourOf := func(first period.Period, item string) period.Period {
		since, _ := time.ParseDuration(item) // it was printed from one
		shape := shapeOf(first)
		p := layouts[slices.IndexFunc(layouts, func(l layout) bool { return shapeOf(l.like) == shape })].like.At(first.Start.Add(since))
		p.End = first.End.Add(since)
		return p
	}
	gaps, steady := days.sorted().gaps(func(d delivery, item string) bool { return h.has(hourOf(d.period, item)) })
	for _, g := range gaps {
		if steady && g.firm {
			missing = append(missing, gap{period: hourOf(g.period, g.label), firm: true})
		}
	}
	return missing
}

// A labelled is one of a site's partitions, with those of its terms that are no date.
type labelled struct {
	period period.Period
	terms  partition.Partition
}

// missingLabels judges each column alone, since a counter such as batch=17 beside region=us makes every
// combination new. The columns that are steady are then judged together, if their combinations are steady too.
func (h history) missingLabels(partitions []labelled) (missing []gap) {
	columns := map[string]bool{} // true for those that hold words
	for _, p := range partitions {
		for _, t := range p.terms {
			columns[t.Column] = columns[t.Column] || isWord(partition.Partition{t}, p.period)
		}
	}
	var together []string
	var apart []gap
	for _, column := range slices.Sorted(maps.Keys(columns)) {
		if gaps, steady := h.gapsBy(partitions, column); steady {
			together, apart = append(together, column), append(apart, gaps...)
		} else {
			missing = append(missing, gaps...)
		}
	}
	maps.DeleteFunc(columns, func(_ string, words bool) bool { return !words })
	if len(columns) > 1 { // a combination may be missing while each of its values is there
		gaps, _ := h.gapsBy(partitions, slices.Collect(maps.Keys(columns))...)
		missing = append(missing, weakened(gaps)...)
	}
	if len(together) > 1 {
		if gaps, steady := h.gapsBy(partitions, together...); steady {
			return append(missing, gaps...)
		}
	}
	return append(missing, apart...)
}

// gapsBy finds the gaps in the values of some columns. Labels may keep different hours, so
// each time of day is compared with itself, once there are enough days for that.
func (h history) gapsBy(partitions []labelled, columns ...string) (all []gap, steady bool) {
	byTime, spelled, words := map[time.Duration]series{}, map[string]string{}, map[string]bool{}
	var recent series
	lastDay := h.loaded[len(h.loaded)-1].Start.Truncate(day)
	byHour := !h.daily && lastDay.Sub(h.loaded[0].Start.Truncate(day)) >= (usualAfter-1)*day
	for _, p := range partitions {
		terms := slices.DeleteFunc(slices.Clone(p.terms), func(t partition.Term) bool { return !slices.Contains(columns, t.Column) })
		if len(terms) < len(columns) && len(p.terms) > 0 {
			continue
		}
		var since time.Duration
		if byHour {
			since = timeOfDay(p.period.Start)
		}
		key := terms.Key()
		if slices.ContainsFunc(terms, func(t partition.Term) bool { return t.Value.Kind == partition.Null }) {
			key = "" // nobody owes rows that lack a value
		}
		spelled[key], words[key] = spell(terms), isWord(terms, p.period)
		byTime[since] = byTime[since].add(p.period, key, h)
		if byHour && h.loaded[len(h.loaded)-1].Start.Sub(p.period.Start) < 2*day {
			recent = recent.add(p.period, key, h)
		}
	}
	young := recent.sorted().justBroken()
	steady = true
	for _, since := range slices.Sorted(maps.Keys(byTime)) {
		s := byTime[since].sorted()
		// A number that is alone in each period, as in week=2, only names the period again.
		if !slices.ContainsFunc(s, func(d delivery) bool { return len(d.items) > 1 || len(d.items) == 1 && words[d.items[0]] }) {
			steady = false
			continue
		}
		gaps, isSteady := s.gaps(func(d delivery, key string) bool {
			return d.sealed && h.hasSealedLabel(d.period, partition.Guess(spelled[key]))
		})
		if steady = steady && isSteady; len(young) > 0 && timeOfDay(young[0].period.Start) == since {
			gaps = append(gaps, young...)
		}
		others := map[time.Time][]string{}
		for _, g := range gaps {
			for i := len(others[g.period.Start]); i < len(g.others); i++ {
				others[g.period.Start] = append(others[g.period.Start], spelled[g.others[i]])
			}
			all = append(all, gap{g.period, spelled[g.label], others[g.period.Start], g.firm && isSteady, words[g.label]})
		}
	}
	return all, steady
}

// justBroken lists what the last of some hours lacks and those just before it had, unless it stopped at that hour on the day before too.
func (s series) justBroken() []gap {
	gaps, _ := s.gaps(func(d delivery, _ string) bool { return d.sealed })
	gaps = slices.DeleteFunc(gaps, func(g gap) bool {
		i := slices.IndexFunc(s, func(d delivery) bool { return d.period.Start.Equal(g.period.Start.Add(-day)) })
		return !g.period.Start.Equal(s[len(s)-1].period.Start) || !s[len(s)-2].has(g.label) || i > 0 && s[i-1].has(g.label) && !s[i].has(g.label)
	})
	return weakened(gaps)
}

func weakened(gaps []gap) []gap {
	for i := range gaps {
		gaps[i].firm = false
	}
	return gaps
}

func isWord(terms partition.Partition, p period.Period) bool {
	return strings.Contains("/"+p.Labels+"/", "/"+spell(terms)+"/")
}

func spell(terms partition.Partition) string {
	var name []string
	for _, t := range terms {
		name = append(name, t.Spelled)
	}
	return strings.Join(name, "/")
}

// A labeller finds the terms of a name that something may be delivered for. It remembers them, since most recur.
type labeller map[string]partition.Partition

// of leaves out every date, since each has its own calendar. A numbered bucket of a hash comes only with the rows that happen to need it.
func (known labeller) of(name string, dates period.Columns) partition.Partition {
	rest := withoutColumns(name, dates)
	terms, found := known[rest]
	if found {
		return terms
	}
	if other, dated := period.Parse(rest); dated && !other.MayBeAnID() {
		terms = known.of(rest, other.Columns())
	} else {
		terms = slices.DeleteFunc(partition.Guess(rest), func(t partition.Term) bool {
			return t.Value.Kind == partition.Number && strings.HasSuffix(t.Column, "_bucket")
		})
	}
	known[rest] = terms
	return terms
}
