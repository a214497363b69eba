package waves

import (
	"slices"
	"time"

	"braid/internal/base/piece"
)

// This file decides when a copy's slices begin, and where they are cut. Sizes are shares of what the table gets in a day, and
// times are shares of the gap between one site's loads. So the same rules suit a load every few seconds, and one a day.

const (
	// A wave waits for a dueShare-th of a day's bytes, which bounds both the slices of a day and what the night finds uncopied.
	dueShare = 64
	// A slice ends with the partition in which it reaches such a share of a day's bytes. A replaced partition takes its whole
	// slice with it, but every slice adds parts to the jobs that read it. Earlier dates are seldom replaced.
	newShare, oldShare = 32, 4
	// mostUnits bounds a slice's record.
	mostUnits = 1024
	// longestSettling bounds the wait for the other sites' loads.
	longestSettling = 5 * time.Minute
	// recentLoads of a table show how its sites load.
	recentLoads = 64
)

// A rhythm is how a table has been loaded of late.
type rhythm struct {
	daily int64
	gap   time.Duration
	// sites counts those that have loaded and are not dark, and last is when the last load came.
	sites int
	last  time.Time
}

func rhythmOf(units []Unit, dark []piece.Site, now time.Time) rhythm {
	r := rhythm{daily: dailyBytes(units, now), last: lastArrival(units)}
	var gaps []time.Duration
	following := map[piece.Site]Unit{}
	for _, u := range slices.Backward(units) {
		later, seen := following[u.Site]
		if following[u.Site] = u; !seen && !slices.Contains(dark, u.Site) {
			r.sites++
		} else if seen && later.Load != u.Load {
			if gaps = append(gaps, later.Arrived.Sub(u.Arrived)); len(gaps) == recentLoads {
				break
			}
		}
	}
	if slices.Sort(gaps); len(gaps) > 0 {
		r.gap = gaps[len(gaps)/2]
	}
	return r
}

// Pace says in what time one site's next load may be expected, and how many bytes are worth a record of their own.
// The time is short after a load and grows with the silence, so it suits a writer whose pace is not known yet.
func Pace(units []Unit, now time.Time) (within time.Duration, least int64) {
	r := rhythmOf(units, nil, now)
	return max(min(r.gap, longestSettling), now.Sub(r.last)), r.daily / (2 * dueShare)
}

func lastArrival(units []Unit) (last time.Time) {
	for _, u := range units {
		if u.Arrived.After(last) {
			last = u.Arrived
		}
	}
	return last
}

// dailyBytes goes by the rows' dates where they have any, and takes the larger of the last two, since the newest may have just begun.
func dailyBytes(units []Unit, now time.Time) int64 {
	end, last := endOfNewest(units, now), lastArrival(units)
	var undated, today, yesterday int64
	for _, u := range units {
		switch {
		case !u.isDated() && last.Sub(u.Arrived) < day*time.Second:
			undated += u.Bytes
		case u.isDated() && u.To > end-day:
			today += u.Bytes
		case u.isDated() && u.To > end-2*day:
			yesterday += u.Bytes
		}
	}
	return undated + max(today, yesterday)
}

// isDue reports whether the open units should go now. They wait briefly for those of the other sites, so that all share one slice.
// If they are few, they wait for more until the loads seem to have ended.
func (r rhythm) isDue(open []Unit, now time.Time) bool {
	_, _, size := summarize(open)
	quiet, settling := now.Sub(r.last), min(max(r.gap/4, time.Second), longestSettling)
	if size < max(2*LeastBytes, r.daily/dueShare) {
		return size > 0 && size >= min(LeastBytes, r.daily/8) && quiet >= min(max(2*r.gap, settling), longestYield)
	}
	come := map[piece.Site]bool{}
	for _, u := range open {
		come[u.Site] = true
	}
	return len(come) >= r.sites && quiet >= settling/4 || now.Sub(open[0].Arrived) >= settling
}

// cut divides open units into slices, the newest first, since those serve longest. Small remainders join their neighbours.
func (r rhythm) cut(open []Unit, end int64) (waves []Wave) {
	open = newestFirst(open)
	_, _, left := summarize(open)
	var wave Wave
	for i, u := range open {
		wave.Units, wave.Bytes, left = append(wave.Units, u.Unit), wave.Bytes+u.Bytes, left-u.Bytes
		if i == len(open)-1 || len(wave.Units) == mostUnits || min(wave.Bytes, left) >= 2*LeastBytes && r.endsBetween(u, open[i+1], wave.Bytes, end) {
			waves, wave = append(waves, wave), Wave{}
		}
	}
	return waves
}

// endsBetween reports whether a slice of some size should end between two units. Retention drops whole dates, and jobs read them.
func (r rhythm) endsBetween(u, next Unit, size, end int64) bool {
	switch {
	case (u.To-1)/day != (next.To-1)/day:
		return true
	case u.Partition == next.Partition || !u.isAfter(end-day): // one partition's loads mostly come together
		return size >= r.daily/oldShare
	}
	return size >= r.daily/newShare
}
