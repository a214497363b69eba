package await

// This file finds a site's watermark: the time before which it has delivered every row of a table. A table that is
// declared to have watermarks goes by those alone, and by nothing else in this package. See journal/watermarks.md.

import (
	"cmp"
	"math"
	"slices"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// clockSkew is how far a row's time may honestly be ahead of the clock that received it, if both are in UTC.
const clockSkew = 5 * time.Minute

// A Stream is what one site has shown of a table that has watermarks.
type Stream struct {
	// Stated is the latest time before which it has said that it has delivered everything, or zero.
	Stated time.Time
	Sealed []period.Period
	// Newest is its latest partition, if those have dates; see NewestOf.
	Newest Dated
	// Leads has, for some loads, how long before the start of their first partition their rows begin.
	Leads []time.Duration
	// ByRows says that its rows come in the order of their times, give or take Lateness.
	ByRows   bool
	Lateness time.Duration
	// Local says that those times have no zone, so that they may be ahead of UTC.
	Local bool
	// Rows has times that distinct rows are known to reach. The latest few are enough.
	Rows []Sighting
	// Open are its loads that have begun and not ended.
	Open []OpenLoad
}

// A Sighting says that a row's time is Time or later.
type Sighting struct {
	Time, Arrived time.Time
	// Version is the table's first with that row.
	Version int64
}

// An OpenLoad began at a Version of the table. End is that of its latest partition, or zero if that is not known.
type OpenLoad struct {
	Version int64
	End     time.Time
}

// Watermark is zero if nothing shows one.
func (s Stream) Watermark() time.Time {
	mark := s.Stated
	if s.ByRows {
		mark = later(mark, s.byRows())
	}
	// A date by a clock that is ahead of the rows' ends so much sooner. More than a time zone is a stray row.
	var lead time.Duration
	for _, shown := range s.Leads {
		if shown <= farthestZone {
			lead = max(lead, shown)
		}
	}
	// A seal counts only if it leaves no gap. That of next week's holiday says nothing of the days until then.
	for _, seal := range slices.SortedFunc(slices.Values(s.Sealed), byStart) {
		if isFirst := mark.IsZero() && s.Newest.Name == ""; isFirst || !seal.Start.After(later(mark.Add(lead), s.Newest.Start)) {
			mark = later(mark, seal.End.Add(-lead))
		}
	}
	return mark
}

// byRows does not let a load overtake one that was under way, as when a site catches up with many side by side.
func (s Stream) byRows() time.Time {
	mark := s.shownBy(s.Rows)
	for _, open := range s.Open {
		before := s.shownBy(slices.DeleteFunc(slices.Clone(s.Rows), func(row Sighting) bool { return row.Version > open.Version }))
		if before.Before(mark) && (open.End.IsZero() || open.End.After(before)) {
			mark = before
		}
	}
	return mark
}

// shownBy is the watermark that some rows give. The partitions' date may be by a clock that is behind the rows', as a local date is
// beside times in UTC. So rows never close the newest partition and, if they were past its start before it came, the lateness counts from its first rows.
func (s Stream) shownBy(rows []Sighting) time.Time {
	mark := s.reachedBy(rows, math.MaxInt64)
	if mark.IsZero() {
		return mark
	}
	mark, open := mark.Add(-s.Lateness), s.Newest.End
	if s.reachedBy(rows, s.Newest.Version-1).After(s.Newest.Start) && mark.Before(s.reachedBy(rows, s.Newest.Version)) {
		open = s.Newest.Start
	}
	if last := open.Add(-time.Minute); !open.IsZero() && mark.After(last) {
		return last
	}
	return mark
}

// reachedBy gives the time of a version's second latest row, or zero. It passes over any that arrived before its own time.
func (s Stream) reachedBy(rows []Sighting, version int64) time.Time {
	ahead := clockSkew
	if s.Local {
		ahead += farthestZone
	}
	var times []time.Time
	for _, row := range rows {
		if row.Version <= version && !row.Time.After(row.Arrived.Add(ahead)) {
			times = append(times, row.Time)
		}
	}
	if len(times) < witnesses {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-witnesses]
}

// NewestOf gives the load that showed the latest of a site's partitions that a wrong clock does not explain: it had begun
// somewhere when it arrived, and it has two rows, itself or with later ones. If there is none, it gives the earliest.
func NewestOf(partitions []Dated) (newest Dated) {
	rows := int64(0)
	for _, p := range slices.SortedFunc(slices.Values(partitions), func(a, b Dated) int { return cmp.Or(b.Start.Compare(a.Start), cmp.Compare(a.Version, b.Version)) }) {
		if newest = p; !p.Start.After(p.Arrived.Add(farthestZone)) {
			rows += p.Rows
		}
		if rows >= witnesses {
			break
		}
	}
	return newest
}

// Dated is one load's rows of a partition. Version is the table's first with them.
type Dated struct {
	period.Period
	Rows, Version int64
	Arrived       time.Time
}

// Watermarks are those of the sites that feed one table.
type Watermarks struct {
	// Column holds each row's time.
	Column   string
	Lateness time.Duration
	// Sites are sorted by name.
	Sites []Mark
	// Layouts has a period for each way in which the sites name their newest partitions.
	Layouts []period.Period
}

// A Mark is one site's watermark. Time is zero if it has none.
type Mark struct {
	Site piece.Site
	Time time.Time
}

// Add adds a site whose name sorts after the others'.
func (w *Watermarks) Add(site piece.Site, s Stream) {
	w.Sites = append(w.Sites, Mark{site, s.Watermark().Truncate(time.Minute)})
	isAlike := func(like period.Period) bool {
		return shapeOf(like) == shapeOf(s.Newest.Period) && like.SpellsAlike(s.Newest.Period)
	}
	if s.Newest.Name != "" && !slices.ContainsFunc(w.Layouts, isAlike) {
		w.Layouts = append(w.Layouts, s.Newest.Period)
	}
}
