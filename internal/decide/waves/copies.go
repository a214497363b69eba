package waves

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
)

// A copy sends each row once, however its slices are cut. So unlike a recipe's waves, its own follow the loads closely.
// Sizes are shares of what the table gets in a day, and times are shares of the gap between one site's loads.

const (
	// A wave waits for a dueShare-th of a day's bytes, which bounds both the slices of a day and what the night finds uncopied.
	dueShare = 64
	// A slice ends with the partition in which it reaches such a share of a day's bytes. A replaced partition takes its whole
	// slice with it, but every slice adds parts to the jobs that read it. Earlier dates are seldom replaced.
	newShare, oldShare = 32, 4
	// mostUnits bounds a slice's record.
	mostUnits = 1024
	// mostCopying slices of one copy keep the links busy while one of them waits for round trips.
	mostCopying = 3
	// longestSettling bounds the wait for the other sites' loads, and longestYield that for users' jobs.
	longestSettling, longestYield = 5 * time.Minute, time.Hour
	// spareDays of slices are kept beyond what jobs read, since a window may grow, and the next day's loads may precede a night.
	spareDays = 2
	// recentLoads of a table show how its sites load.
	recentLoads = 64
)

// A Copying is all that decides the slices of one copy.
type Copying struct {
	// Units must be in their order of arrival.
	Units []Unit
	Have  []Slice
	// Began is when the copy was registered.
	Began time.Time
	// Reach is how many seconds of dates jobs read, back from the newest. It is 0 while that is unknown.
	Reach int64
	// IsBusy reports whether users' jobs are running.
	IsBusy func() bool
}

// A CopyPlan adds what the caller needs to know of the copy as a whole.
type CopyPlan struct {
	Decisions
	// Uncopied is the bytes that are wanted and in no published slice, and Wanted counts the others too.
	Uncopied, Wanted int64
	// Gap is the usual time between one site's loads, or 0.
	Gap time.Duration
}

// Plan decides what to do about the copy now.
func (c Copying) Plan(now time.Time) (out CopyPlan) {
	newest := Newest(c.Units, now)
	state, running := c.dropStale(newest, &out.Decisions)
	var open []Unit
	for _, u := range c.Units {
		if s := state[u.Unit]; c.wants(u, newest) {
			if out.Wanted += u.Bytes; s == nil || s.Running {
				out.Uncopied += u.Bytes
			}
			if s == nil {
				open = append(open, u)
			}
		}
	}
	loading := rhythmOf(c.Units, newest)
	if out.Gap = loading.gap; len(open) > 0 && loading.isDue(open, c.IsBusy, now) {
		waves := loading.cut(open, newest)
		out.Begin = waves[:min(len(waves), max(0, mostCopying-running))]
	}
	return out
}

// Newest is the end of a table's latest date. One in the future, as from a wrong clock, counts only if there is no other.
func Newest(units []Unit, now time.Time) int64 {
	var plausible, latest int64
	for _, u := range units {
		if latest = max(latest, u.To); u.To <= now.Unix()+2*day {
			plausible = max(plausible, u.To)
		}
	}
	return cmp.Or(plausible, latest)
}

// wants takes the newest date and all that arrives, until jobs have shown what they read.
func (c Copying) wants(u Unit, newest int64) bool {
	return !u.isDated() || u.To > newest-cmp.Or(c.Reach, day) || c.Reach == 0 && u.Arrived.After(c.Began)
}

// dropStale drops the slices that have lost a unit or that no job reads any more. It gives the others by unit, and counts those that run.
func (c Copying) dropStale(newest int64, out *Decisions) (state map[piece.Unit]*Slice, running int) {
	kept := make(map[piece.Unit]bool, len(c.Units))
	for _, u := range c.Units {
		kept[u.Unit] = c.Reach == 0 || c.wants(u, newest-spareDays*day)
	}
	state = map[piece.Unit]*Slice{}
	for i, s := range c.Have {
		isGone := func(u piece.Unit) bool { _, found := kept[u]; return !found }
		if slices.ContainsFunc(s.Units, isGone) || !slices.ContainsFunc(s.Units, func(u piece.Unit) bool { return kept[u] }) {
			out.Drop = append(out.Drop, i)
			continue
		}
		for _, u := range s.Units {
			state[u] = &c.Have[i]
		}
		if s.Running {
			running++
		}
	}
	return state, running
}

// A rhythm is how a table has been loaded of late.
type rhythm struct {
	// daily is the bytes of a day.
	daily int64
	gap   time.Duration
	// latest has each site's last load, and last is the last of all.
	latest map[piece.Site]time.Time
	last   time.Time
}

func rhythmOf(units []Unit, newest int64) rhythm {
	r := rhythm{latest: map[piece.Site]time.Time{}}
	var gaps []time.Duration
	earlier, loads := map[piece.Site]Unit{}, 0
	for _, u := range slices.Backward(units) {
		if u.Arrived.After(r.last) {
			r.last = u.Arrived
		}
		if u.isDated() && u.To > newest-day || !u.isDated() && r.last.Sub(u.Arrived) < day*time.Second {
			r.daily += u.Bytes
		}
		later, seen := earlier[u.Site]
		if loads == recentLoads || later.Load == u.Load {
			continue
		}
		if earlier[u.Site], loads = u, loads+1; seen {
			gaps = append(gaps, later.Arrived.Sub(u.Arrived))
		} else {
			r.latest[u.Site] = u.Arrived
		}
	}
	if slices.Sort(gaps); len(gaps) > 0 {
		r.gap = gaps[len(gaps)/2]
	}
	return r
}

// isDue reports whether the open units should go now.
//
// Users' jobs that run just after a load are taken for the night, which sends those rows itself. But the copy goes on once a
// site has loaded again, or it would never be made on a cluster that is always busy.
func (r rhythm) isDue(open []Unit, isBusy func() bool, now time.Time) bool {
	_, _, size := summarize(open)
	first, again := map[piece.Site]Unit{}, false
	for _, u := range open {
		if before, seen := first[u.Site]; !seen {
			first[u.Site] = u
		} else if before.Load != u.Load {
			again = true
		}
	}
	quiet := now.Sub(r.last)
	settling := min(max(r.gap/4, time.Second), longestSettling)
	due := len(first) >= len(r.latest) && quiet >= settling/4 || now.Sub(open[0].Arrived) >= settling
	if size < max(2*LeastBytes, r.daily/dueShare) {
		due = size >= min(LeastBytes, r.daily/8) && quiet >= min(max(2*r.gap, settling), longestYield)
	}
	return due && (quiet >= longestYield || again && quiet <= r.gap || !isBusy())
}

// cut divides open units into slices, the newest first, since those serve longest. Small remainders join their neighbours.
func (r rhythm) cut(open []Unit, newest int64) (waves []Wave) {
	open = slices.Clone(open)
	slices.Reverse(open)
	slices.SortStableFunc(open, func(a, b Unit) int { return cmp.Or(cmp.Compare(b.To, a.To), cmp.Compare(b.Partition, a.Partition)) })
	_, _, left := summarize(open)
	var wave Wave
	for i, u := range open {
		wave.Units, wave.Bytes, left = append(wave.Units, u.Unit), wave.Bytes+u.Bytes, left-u.Bytes
		if i == len(open)-1 || len(wave.Units) == mostUnits || min(wave.Bytes, left) >= 2*LeastBytes && r.endsBetween(u, open[i+1], wave.Bytes, newest) {
			waves, wave = append(waves, wave), Wave{}
		}
	}
	return waves
}

// endsBetween reports whether a slice of some size should end between two units. Retention drops whole dates, and jobs read them.
func (r rhythm) endsBetween(u, next Unit, size, newest int64) bool {
	share := int64(newShare)
	if u.isDated() && u.To <= newest-day {
		share = oldShare
	}
	switch {
	case u.From/day != next.From/day:
		return true
	case u.Partition == next.Partition: // its loads may be replaced one by one, but mostly come together
		return size >= r.daily/oldShare
	}
	return size >= r.daily/share
}
