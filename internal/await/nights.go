package await

// This file judges a table that has two dates, as in due=.../made=... Jobs wait by the first. But if each night brings several
// values of that one, a site that lacks a night has them all from its other nights, and only the second date shows the gap.
// The second may as well be a cohort's, which no site owes, so it counts only if the table shows that it comes with the nights.

import (
	"maps"
	"slices"
	"time"

	"braid/internal/period"
)

// A pair is the starts of a partition's two dates, and when it was loaded, if that is known.
type pair struct{ first, second, arrived time.Time }

func (c *Calendar) pairsOf(site history, second *Calendar) (pairs []pair) {
	for i, name := range site.Loaded {
		own, dated := c.columns.Parse(name)
		other, alsoDated := second.columns.Parse(name)
		if !dated || !alsoDated {
			continue
		}
		p := pair{first: own.Start.Truncate(day), second: other.Start.Truncate(day)}
		if i < len(site.Arrived) {
			p.arrived = site.Arrived[i]
		}
		pairs = append(pairs, p)
	}
	return pairs
}

// nights sums up the pairs of all of a table's sites.
type nights struct {
	// firstAgain and secondAgain count the times that a site has added to a value of that date in another round of loads than before.
	firstAgain, secondAgain int
	// rounds is the most that any site has had. A backfill is one, however many nights it brings.
	rounds int
	// slides says that several of some site's latest nights overlap with the one before.
	slides bool
	// converges says that one of some site's latest second dates reaches no farther than the one before, as cohorts all end with the newest day.
	converges bool
	// ahead has every second date, and says whether it came with a later first one.
	ahead map[time.Time]bool
	// behind is the most by which all the first dates of a site's night are before it.
	behind time.Duration
}

func (c *Calendar) nightsBy(second *Calendar) nights {
	n, newest := nights{ahead: map[time.Time]bool{}}, c.newestOf(c.loaded)
	for _, site := range c.sites {
		pairs := c.pairsOf(site, second)
		n.firstAgain += addedAgain(pairs, func(p pair) time.Time { return p.first })
		n.secondAgain += addedAgain(pairs, func(p pair) time.Time { return p.second })
		n.rounds = max(n.rounds, 1+addedAgain(pairs, func(pair) time.Time { return time.Time{} }))
		firsts := map[time.Time][]time.Time{}
		for _, p := range pairs {
			firsts[p.second], n.ahead[p.second] = append(firsts[p.second], p.first), n.ahead[p.second] || p.first.After(p.second)
		}
		var from, to []time.Time
		seconds := slices.SortedFunc(maps.Keys(firsts), time.Time.Compare)
		for _, night := range seconds {
			from, to = append(from, slices.MinFunc(firsts[night], time.Time.Compare)), append(to, slices.MaxFunc(firsts[night], time.Time.Compare))
			n.behind = max(n.behind, night.Sub(to[len(to)-1]))
		}
		overlap, forward := 0, true
		for i := max(1, len(to)-int(lately/day)); i < len(to); i++ {
			// A cohort has no rows from before its date, and dates of delivery end together only beyond the newest day.
			fellShort := to[i].Before(seconds[i]) && !seconds[i].After(newest)
			if forward = forward && (to[i].After(to[i-1]) || fellShort); !from[i].After(to[i-1]) {
				overlap++
			}
		}
		n.slides, n.converges = n.slides || overlap >= usualAfter-1, n.converges || !forward
	}
	return n
}

// oneRound is how long a night's loads may take. The calendar's days would not do, since the loads may run across midnight.
const oneRound = 18 * time.Hour

func addedAgain(pairs []pair, dateOf func(pair) time.Time) (again int) {
	arrivals := map[time.Time][]time.Time{}
	for _, p := range pairs {
		if !p.arrived.IsZero() {
			arrivals[dateOf(p)] = append(arrivals[dateOf(p)], p.arrived)
		}
	}
	for _, times := range arrivals {
		slices.SortFunc(times, time.Time.Compare)
		began := times[0]
		for _, at := range times {
			if at.Sub(began) > oneRound {
				again, began = again+1, at
			}
		}
	}
	return again
}

// shareFirstDates reports whether the second date is the nights', and those have first dates in common. Either the times of the loads
// or the table's shape may show that. The times overrule the shape only if they show the opposite, and for much of the table:
// a few loads after a backfill must not release a job that the shape has held.
func (n nights) shareFirstDates() bool {
	usually := func(again, other, among int) bool { return again >= usualAfter && again > 2*other && 2*again >= among }
	return usually(n.firstAgain, n.secondAgain, min(n.rounds, len(n.ahead))) ||
		n.slides && !n.converges && !usually(n.secondAgain, n.firstAgain, len(n.ahead))
}

// oftenLookAhead is false if only a few do, as when a date was mistyped.
func (n nights) oftenLookAhead() bool {
	looking := 0
	for _, ahead := range n.ahead {
		if ahead {
			looking++
		}
	}
	return 4*looking > len(n.ahead)
}

// mayHideLatenessIn reports whether some site lacks a period of another date, and may have all of this one's dates from its other nights.
func (c *Calendar) mayHideLatenessIn(other *Calendar) bool {
	last, newest := other.loaded[len(other.loaded)-1].Start, other.newestOf(other.loaded)
	lackedBy := func(p period.Period) []history {
		return slices.DeleteFunc(slices.Clone(other.sites), func(site history) bool { return site.Excused || !other.owes(site, p, newest) })
	}
	gaps := keep(other.loaded, func(p period.Period) bool { return other.current(p) && len(lackedBy(p)) > 0 })
	if len(gaps) == 0 {
		return false
	}
	// A date that is a little ahead may be only another time zone's morning, and then speaks only for the other's latest periods.
	ahead := keep(c.loaded, func(p period.Period) bool { return p.Start.After(c.now) && p.Start.After(last) && !c.stray[p.Start] })
	isAhead := len(ahead) > 0 && c.now.Sub(newest) <= lately
	foretells := isAhead && ahead[len(ahead)-1].Start.Sub(c.now) > farthestZone
	// Rows expire by this date. Of a night before the oldest that is kept, a site has only what it foretold far enough.
	oldest, nights := c.loaded[0].Start, c.nightsBy(other)
	expires := slices.ContainsFunc(c.sites, func(site history) bool { return len(site.Empty) > 0 && site.activeIn(time.Time{}, oldest.Add(-1)) })
	forecasts, shared := nights.oftenLookAhead(), nights.shareFirstDates()
	return slices.ContainsFunc(gaps, func(p period.Period) bool {
		switch {
		case isAhead && c.now.Sub(p.Start) <= lately:
			return true
		case expires && p.Start.Before(oldest):
			return false
		case foretells && (forecasts || nights.ahead[p.Start.Truncate(day)]):
			return true
		case !shared || expires && p.Start.Before(oldest.Add(nights.behind)):
			return false
		}
		return slices.ContainsFunc(lackedBy(p), func(site history) bool { return !other.restsOn(site, p.Start.Weekday()) })
	})
}

// restsOn reports whether a site has never had a day of the week, though the table has had several since the site began.
func (c *Calendar) restsOn(site history, weekday time.Weekday) bool {
	var passed []time.Time
	for _, p := range c.loaded {
		if p.Start.Weekday() == weekday && site.beganBy(p) {
			passed = append(passed, p.Start.Truncate(day))
		}
	}
	return len(distinct(passed)) > 1 && !slices.ContainsFunc(site.starts, func(at time.Time) bool { return at.Weekday() == weekday })
}
