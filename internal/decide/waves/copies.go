package waves

import (
	"cmp"
	"slices"
	"time"

	"braid/internal/base/piece"
)

// A copy sends each row once, however its slices are cut. So unlike a recipe's waves, its own follow the loads closely (rhythm.go).
// This file decides which rows it holds. journal/copies-making.md has the options that were tried.

const (
	// mostCopying slices of one copy keep the links busy while one of them waits for round trips.
	mostCopying = 3
	// leastPause without loads is taken for their end.
	leastPause = 10 * time.Minute
	// unreadFor is how long rows stay in a copy after they have come, while no job has shown what it reads.
	unreadFor = 8 * day * time.Second
)

// A Copying is all that decides the slices of one copy.
type Copying struct {
	// Units must be in their order of arrival.
	Units []Unit
	Have  []Slice
	// Began is when the copy was registered.
	Began time.Time
	// Days is as Use.Days gives it.
	Days int
	// Pinned is the table's version when jobs last read it.
	Pinned int64
	// Room, unless it is 0, is the most bytes of units that the sites' disks can spare for it.
	Room int64
	// Dark sites cannot send their units.
	Dark []piece.Site
	// Lost has the units whose slices have lost a home, until they have been copied again. They do not wait for users' jobs,
	// each of which would otherwise send their rows anew.
	Lost map[piece.Unit]bool
	// BusySince says since when users' jobs have been running. It gives the zero time if none is.
	BusySince func() time.Time
}

// A CopyPlan adds the usual time between one site's loads, or 0.
type CopyPlan struct {
	Decisions
	Gap time.Duration
}

// Plan decides what to do about the copy now.
func (c Copying) Plan(now time.Time) (out CopyPlan) {
	end := endOfNewest(c.Units, now)
	kept, taken, running := c.kept(end, now), map[piece.Unit]bool{}, 0
	for i, s := range c.Have {
		if !kept.justifies(s) {
			out.Drop = append(out.Drop, i)
			continue
		}
		for _, u := range s.Units {
			taken[u] = true
		}
		if s.Running {
			running++
		}
	}
	loading := rhythmOf(c.Units, c.Dark, now)
	start := c.nextStart(end, loading, now)
	open := slices.DeleteFunc(slices.Clone(c.Units), func(u Unit) bool {
		willBeRead := u.isAfter(start) || u.Arrived.After(c.Began) && (c.Days == 0 || u.Since > c.Pinned)
		return taken[u.Unit] || kept[u.Unit] < 0 || !willBeRead || slices.Contains(c.Dark, u.Site)
	})
	yields := func() bool { return c.Days > 0 && loading.isDusk(open, now) || Yields(c.Units, c.BusySince(), now) }
	lost := slices.DeleteFunc(slices.Clone(open), func(u Unit) bool { return !c.Lost[u.Unit] })
	begin := func(units []Unit) {
		waves := loading.cut(units, end)
		out.Begin = waves[:min(len(waves), mostCopying-running)]
	}
	if out.Gap = loading.gap; running < mostCopying && loading.isDue(open, now) && !yields() {
		begin(open)
	} else if running < mostCopying && len(lost) > 0 {
		begin(lost)
	} else if i := c.toRemake(out.Drop, c.isLost); i >= 0 && running == 0 {
		out.Drop = append(out.Drop, i)
	} else if i := c.toRemake(out.Drop, isAstray); i >= 0 && running == 0 && !yields() {
		out.Drop = append(out.Drop, i)
	}
	return out
}

// nextStart is where the window of the next jobs is expected to begin. Just after jobs have read a table, its next load will show
// whether they were the night, and the window moves on. So the window's oldest date waits for that, unless the loads have ended.
func (c Copying) nextStart(end int64, loading rhythm, now time.Time) int64 {
	start := end - int64(max(c.Days, 1))*day
	// A table that is one day old has no date behind its window yet, but its seals show that it comes day by day.
	slides := c.Days > 0 && slices.ContainsFunc(c.Units, func(u Unit) bool { return !u.isAfter(start) || u.Sealed && c.Days == 1 })
	if slides && c.Units[len(c.Units)-1].Since <= c.Pinned && loading.gap > 0 && now.Sub(loading.last) < max(2*loading.gap, leastPause) {
		return start + day
	}
	return start
}

// A worth has the bytes of every unit of the table. They are negative for those that the copy need not hold.
type worth map[piece.Unit]int64

// justifies reports whether all of a slice's units are in the table, and most of its bytes are wanted.
func (w worth) justifies(s Slice) bool {
	var sum int64
	for _, u := range s.Units {
		if sum += w[u]; w[u] == 0 {
			return false
		}
	}
	return sum > 0
}

// kept goes one date further back than jobs read, since one
// site's next day may begin before another's has ended. Where there is too little room, the newest have it.
func (c Copying) kept(end int64, now time.Time) worth {
	kept, units, room := make(worth, len(c.Units)), c.Units, cmp.Or(c.Room, 1<<62)
	if c.Room > 0 {
		units = newestFirst(units)
	}
	for _, u := range units {
		isRead := u.isAfter(end-int64(max(c.Days, 1)+1)*day) || c.Days == 0 && now.Sub(u.Arrived) < unreadFor
		if isRead {
			room -= u.Bytes
		}
		if kept[u.Unit] = max(u.Bytes, 1); !isRead || room < 0 {
			kept[u.Unit] *= -1
		}
	}
	return kept
}

func isAstray(s Slice) bool { return s.Astray }

func (c Copying) isLost(s Slice) bool {
	return s.Astray && slices.ContainsFunc(s.Units, func(u piece.Unit) bool { return c.Lost[u] })
}

// toRemake finds the newest slice that needs it and whose rows can be sent again, or gives -1.
// They are made again one at a time, since a slice that is astray still serves better than none.
func (c Copying) toRemake(dropped []int, needsIt func(Slice) bool) int {
	if !slices.ContainsFunc(c.Have, needsIt) {
		return -1
	}
	stuck := map[piece.Unit]bool{}
	for _, u := range c.Units {
		stuck[u.Unit] = slices.Contains(c.Dark, u.Site)
	}
	for i, s := range slices.Backward(c.Have) {
		if needsIt(s) && !slices.Contains(dropped, i) && !slices.ContainsFunc(s.Units, func(u piece.Unit) bool { return stuck[u] }) {
			return i
		}
	}
	return -1
}

// isAfter reports whether some rows may be about a time after this one.
func (s Span) isAfter(t int64) bool { return !s.isDated() || s.To > t }

// endOfNewest is the midnight after a table's latest date. One in the future, as from a wrong clock, counts only if there is no other.
func endOfNewest(units []Unit, now time.Time) int64 {
	var plausible, latest int64
	for _, u := range units {
		if latest = max(latest, u.To); u.To <= now.Unix()+2*day {
			plausible = max(plausible, u.To)
		}
	}
	return (cmp.Or(plausible, latest) + day - 1) / day * day
}

// newestFirst goes by date, then by partition, and then by arrival.
func newestFirst(units []Unit) []Unit {
	units = slices.Clone(units)
	slices.Reverse(units)
	slices.SortStableFunc(units, func(a, b Unit) int { return cmp.Or(cmp.Compare(b.To, a.To), cmp.Compare(b.Partition, a.Partition)) })
	return units
}
