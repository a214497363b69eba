package await

// This file finds a site's watermark: the time before which it has delivered every row of a table. A table that is
// declared to have watermarks goes by those alone, and by nothing else in this package. See journal/watermarks.md.

import (
	"math"
	"slices"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// clockSkew is how far a row's time may honestly be ahead of the clock that received it, if both are in UTC.
const clockSkew = 5 * time.Minute

// A Stream is what one site has shown of a table that has watermarks. Only Stated and Sealed are proofs. The rest give estimates.
type Stream struct {
	// Stated is the latest time before which its operator has said that it has delivered everything, or zero.
	Stated time.Time
	Sealed []period.Period
	// Sink is the slowest of the writers that report their progress, if there are any.
	Sink Sink
	// Newest is its latest partition, if those have dates; see NewestOf.
	Newest Dated
	// Extents are those of its recent loads.
	Extents []Extent
	// Rows has times that distinct rows are known to reach. The latest few are enough.
	Rows []Sighting
	// Open are its loads that have begun and not ended.
	Open []OpenLoad
}

// A Sink is a writer that reports how far it has come, as Iceberg's Kafka sink does. It takes that time from its records.
type Sink struct {
	Name    string
	Reached time.Time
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

// markOf works out a site's watermark.
func (w *Watermarks) markOf(s Stream) Mark {
	m := Mark{Time: s.Stated, Offsets: offsetsOf(s.Extents)}
	// A sink knows of records that are still on their way, which the rows that have come cannot show.
	if !s.Sink.Reached.IsZero() {
		m.Time, m.Sink = later(m.Time, s.Sink.Reached.Add(-w.Lateness)), s.Sink.Name
	} else if w.ByRows {
		m.Time = later(m.Time, w.byRows(s, m.Offsets))
	}
	// A seal counts only if it leaves no gap. That of next week's holiday says nothing of the days until then.
	for _, seal := range slices.SortedFunc(slices.Values(s.Sealed), byStart) {
		isFirst := m.Time.IsZero() && s.Newest.Name == ""
		if isFirst || !seal.Start.After(s.Newest.Start) || !m.Offsets.firstRowOf(seal.Start, time.UTC).After(m.Time) {
			m.Sealed, m.Time = later(m.Sealed, seal.End), later(m.Time, m.Offsets.firstRowOf(seal.End, time.UTC))
		}
	}
	m.Time = m.Time.Truncate(time.Minute)
	return m
}

// byRows does not let a load overtake one that was under way, as when a site catches up with many side by side.
// Nor do rows close the newest partition, since two that lie beyond it may be from a wrong clock.
func (w *Watermarks) byRows(s Stream, offsets Offsets) time.Time {
	mark := w.shownBy(s.Rows, math.MaxInt64)
	for _, open := range s.Open {
		before := w.shownBy(s.Rows, open.Version)
		if before.Before(mark) && (open.End.IsZero() || offsets.lastRowOf(open.End, time.UTC).After(before)) {
			mark = before
		}
	}
	if s.Newest.End.IsZero() {
		return mark
	}
	return earlier(mark, offsets.lastRowOf(s.Newest.End, time.UTC).Add(-time.Minute))
}

// shownBy gives the time of a version's second latest row less the lateness, or zero.
func (w *Watermarks) shownBy(rows []Sighting, version int64) time.Time {
	var times []time.Time
	for _, row := range rows {
		if row.Version <= version && w.isCredible(row) {
			times = append(times, row.Time)
		}
	}
	if len(times) < witnesses {
		return time.Time{}
	}
	slices.SortFunc(times, time.Time.Compare)
	return times[len(times)-witnesses].Add(-w.Lateness)
}

// isCredible is false of a row that arrived before its own time.
func (w *Watermarks) isCredible(row Sighting) bool {
	ahead := clockSkew
	if w.Local {
		ahead += farthestZone
	}
	return row.Time.Sub(row.Arrived) <= ahead
}

// leastZoneOf gives the least offset from UTC that the clock of some rows' times can have, since each arrived after it was made.
func (w *Watermarks) leastZoneOf(rows []Sighting) time.Duration {
	aheads := slices.Repeat([]time.Duration{farthestWest}, witnesses)
	for _, row := range rows {
		if w.Local && w.isCredible(row) {
			aheads = append(aheads, roundDown(row.Time.Sub(row.Arrived)))
		}
	}
	slices.Sort(aheads)
	return aheads[len(aheads)-witnesses]
}

// NewestOf gives the load that showed the latest of a site's partitions that a wrong clock does not explain: it had begun
// somewhere when it arrived, and it has two rows, itself or with later ones. If there is none, it gives the earliest.
func NewestOf(partitions []Dated) (newest Dated) {
	rows := int64(0)
	for _, p := range slices.SortedFunc(slices.Values(partitions), func(a, b Dated) int { return b.Start.Compare(a.Start) }) {
		if newest = p; !p.Start.After(p.Arrived.Add(farthestZone)) {
			rows += p.Rows
		}
		if rows >= witnesses {
			break
		}
	}
	return newest
}

// Dated is one load's rows of a partition.
type Dated struct {
	period.Period
	Rows    int64
	Arrived time.Time
}

// Watermarks are those of the sites that feed one table.
type Watermarks struct {
	// Column holds each row's time.
	Column string
	// Local says that those times have no zone. They are handled as if they were in UTC.
	Local bool
	// ByRows says that rows come in the order of their times, give or take Lateness.
	ByRows   bool
	Lateness time.Duration
	// Dates says that the column has no time of day.
	Dates bool
	// Sites are sorted by name.
	Sites []Mark
	// Layouts has a period for each way in which the sites name their newest partitions.
	Layouts []period.Period
}

// A Mark is one site's watermark.
type Mark struct {
	Site piece.Site
	// Time is in the terms of the table's column. It is zero if the site has none.
	Time time.Time
	// Sealed is the date before which it has sealed its partitions, or zero.
	Sealed  time.Time
	Offsets Offsets
	// LeastZone is the least offset from UTC that a column without a zone can have at this site.
	LeastZone time.Duration
	// Sink names the writer that holds the site back, if it has any that report their progress.
	Sink string
}

// Add adds a site whose name sorts after the others'.
func (w *Watermarks) Add(site piece.Site, s Stream) {
	mark := w.markOf(s)
	mark.Site, mark.LeastZone = site, w.leastZoneOf(s.Rows)
	w.Sites = append(w.Sites, mark)
	isAlike := func(like period.Period) bool {
		return shapeOf(like) == shapeOf(s.Newest.Period) && like.SpellsAlike(s.Newest.Period)
	}
	if s.Newest.Name != "" && !slices.ContainsFunc(w.Layouts, isAlike) {
		w.Layouts = append(w.Layouts, s.Newest.Period)
	}
}
