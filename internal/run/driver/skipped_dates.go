package driver

// This file lists the dates that a running total may have passed over, and decides whether it has.

import (
	"context"
	"maps"
	"slices"
	"time"

	"braid/internal/base/period"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// emptyDates is how far a calendar goes back beyond a table's dates. That of the last run may have been dropped.
const emptyDates = 400

// A calendar has a table's dates, the earliest first.
type calendar []tableDate

type tableDate struct {
	period.Period
	// isEmpty marks a date that is not known to have had rows. It only shows how far the runs have come.
	isEmpty bool
	// since is the table's first version with rows of the date, or 0 if those are not its first.
	since int64
}

// calendarOf also has the dates that have expired. It is empty for a table with fewer than two.
func calendarOf(ctx context.Context, from *ledger.Ledger, table tabledb.Table) (calendar, error) {
	since := map[string]int64{}
	note := func(partition string, version int64) {
		if first, seen := since[partition]; !seen || version < first {
			since[partition] = version
		}
	}
	if table.Reading.Log() != nil {
		snapshot, err := ledger.SegmentsOf(from).Latest(ctx, table.Reading.Segments.Table)
		if snapshot == nil {
			return nil, err
		}
		for _, segment := range snapshot.Segments {
			for _, partition := range segment.Partitions {
				note(partition.Name, segment.ID.Commit)
			}
		}
		return calendarFrom(since), nil
	}
	for _, load := range tabledb.Unfolded(table.Loads) {
		for _, partition := range load.Partitions {
			if partition.HasTrueRows() {
				note(partition.Name, load.FirstVersion())
			}
		}
	}
	for _, partition := range table.Retention.StillGone() {
		note(partition, 0)
	}
	return calendarFrom(since), nil
}

// calendarFrom is given the first version of each partition.
func calendarFrom(since map[string]int64) calendar {
	byName := map[string]tableDate{}
	for partition, version := range since {
		date, dated := period.Parse(partition)
		if known, seen := byName[date.Name]; dated && (!seen || version < known.since) {
			byName[date.Name] = tableDate{Period: date, since: version}
		}
	}
	if len(byName) < 2 {
		return nil
	}
	dates := slices.SortedFunc(maps.Values(byName), func(a, b tableDate) int { return b.Start.Compare(a.Start) })
	for range emptyDates {
		next := dates[len(dates)-1]
		start := next.Start.Add(-next.End.Sub(next.Start))
		if months := int(next.End.Sub(next.Start) / (28 * 24 * time.Hour)); months > 0 { // whose lengths differ
			start = next.Start.AddDate(0, -min(months, 12), 0)
		}
		if start.Year() < time.Unix(0, 0).UTC().Year() {
			break
		}
		dates = append(dates, tableDate{Period: next.At(start), isEmpty: true})
	}
	slices.Reverse(dates)
	return dates
}

// A gapSearch weighs the earlier runs of a total, from the last back. Dates go by their places in the calendar.
type gapSearch struct {
	dates calendar
	// first is tonight's first date.
	first int
	// open has the dates for which a run is still sought, the earliest first. Taken has those that a run has asked for.
	open  []int
	taken map[int]bool
	// oldest is the earliest date that a run has asked for.
	oldest int
	// isBlind is set by a run that may have read tonight's dates too.
	isBlind bool
}

// searchBefore is given the dates that tonight's run asks for.
func (c calendar) searchBefore(asked []bool) *gapSearch {
	s := &gapSearch{dates: c, taken: map[int]bool{}, oldest: len(c)}
	for s.first < len(c) && (c[s.first].isEmpty || !asked[s.first]) {
		s.first++
	}
	if s.first > 0 && s.first < len(c) && !c[s.first-1].isEmpty {
		s.open = []int{s.first - 1}
	}
	return s
}

func (s *gapSearch) isOver() bool { return len(s.open) == 0 || s.isBlind }

// weigh is given a run's dates, the version of the table that it read, and whether it was allowed to leave dates out.
func (s *gapSearch) weigh(asked []bool, version int64, anyDates bool) {
	if asked[s.first] {
		s.isBlind = true
		return
	}
	wasTaken := s.taken[s.first-1]
	for date, isAsked := range asked[:s.first] {
		if isAsked {
			s.taken[date], s.oldest = true, min(s.oldest, date)
		}
	}
	if s.taken[s.first-1] && !wasTaken {
		s.open = nil
		for date := range s.first {
			if s.dates[date].since > version {
				s.open = append(s.open, date)
			}
		}
	}
	s.open = slices.DeleteFunc(s.open, func(date int) bool { return s.taken[date] || anyDates && date < s.first-1 })
}

// skipped names the earliest open date that the total had begun before, if any.
func (s *gapSearch) skipped() string {
	if i := slices.IndexFunc(s.open, func(date int) bool { return date > s.oldest }); i >= 0 {
		return s.dates[s.open[i]].Name
	}
	return ""
}
