package waves

import (
	"sort"
	"time"

	"braid/internal/base/piece"
)

// These are shares of the time between two runs, so that they suit an hourly job as well as a nightly one.
const (
	// settling is how long a load waits for those of the other sites, which come at about the same time. It is 7 minutes of a day.
	settling = 200
	// closing is the length of the final loads. Once half of those are in, the job would send a wave's rows beside it.
	closing = 60
	// leastToCome is the share of its last day that is still expected of a site which has outrun that day.
	leastToCome = 24
)

// A forecast says how a table's loads will go on until a job's next run.
type forecast struct {
	// toCome is the bytes of the loads that are still expected.
	toCome int64
	// early says that most of them are.
	early bool
	// imminent says that the last of them is about to come, or has.
	imminent bool
	// settled is the time up to which loads count towards a wave.
	settled time.Time
}

// forecast expects each site to load as it did between the last two runs. It goes by counts of loads and not by the
// clock or by bytes, so a day that is late, or smaller than the last, still gets its last waves.
func (d Demand) forecast(units []Unit, now time.Time) forecast {
	since := func(version int64) int {
		return sort.Search(len(units), func(i int) bool { return units[i].Since > version })
	}
	before, today := units[since(min(d.PinnedBefore, d.Pinned)):since(d.Pinned)], units[since(d.Pinned):]
	if len(before) == 0 {
		// With nothing to go by, waves grow with what has come, so that there are few.
		_, _, come := summarize(today)
		return forecast{toCome: come / 4, early: true, settled: now}
	}
	first, last := before[0].Arrived, before[len(before)-1].Arrived
	round := max(time.Duration(d.Interval)*time.Second, last.Sub(first))
	settled := now.Add(-round / settling)
	final := unmatched(before, before, last.Add(-round/closing))
	more := beyond(before, today)
	toCome := unmatched(before, today, settled) + more
	_, _, all := summarize(before)
	return forecast{toCome: toCome, early: 2*toCome > all, imminent: more == 0 && 2*unmatched(before, today, now) <= final, settled: settled}
}

// beyond is the bytes to come from the sites that have made more loads than were expected, so that their counts say nothing. That
// happens when a table is first listed by day, or gets smaller loads. They are taken to bring as many bytes as before, and always some more.
func beyond(expected, come []Unit) (bytes int64) {
	type tally struct{ loads, bytes, whole int64 }
	left := map[piece.Site]tally{}
	for _, u := range expected {
		t := left[u.Site]
		left[u.Site] = tally{t.loads + 1, t.bytes + u.Bytes, t.whole + u.Bytes}
	}
	for _, u := range come {
		t := left[u.Site]
		left[u.Site] = tally{t.loads - 1, t.bytes - u.Bytes, t.whole}
	}
	for _, t := range left {
		if t.loads < 0 {
			bytes += max(t.bytes, t.whole/leastToCome)
		}
	}
	return bytes
}

// unmatched sums the bytes of the expected units, less as many at each site as had come by some time.
func unmatched(expected, come []Unit, by time.Time) (bytes int64) {
	count := map[piece.Site]int{}
	for _, u := range come {
		if !u.Arrived.After(by) {
			count[u.Site]++
		}
	}
	for _, u := range expected {
		if count[u.Site]--; count[u.Site] < 0 {
			bytes += u.Bytes
		}
	}
	return bytes
}
