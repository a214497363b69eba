package await

// This file finds how far a job's filters reach in time, and what the job must then do about a table's watermarks.
// The planner can only say which spans of time a filter passes. So the search tries days, then the hours of the last day that passed, and then minutes.

import (
	"slices"
	"strings"
	"time"

	"braid/internal/base/period"
)

// A BoundSearch is for one job and one table. Until it is Done, have the job's filters tried on its Candidates, and give it the answer.
type BoundSearch struct {
	marks Watermarks
	now   time.Time
	// The next candidates are the spans of one step between from and until.
	from, until time.Time
	step        time.Duration
	// bound is the end of all that the bounded filters may pass, and open says that some filter has no bound.
	bound        time.Time
	open, done   bool
	anyIsBounded bool
}

// NewBoundSearch is for a job whose clock says now, in its own zone. Nothing before the lowest watermark is tried, since every site has that.
// A bound after the end of tomorrow counts as none, since no job would wait so long.
func NewBoundSearch(marks Watermarks, now time.Time) *BoundSearch {
	s := &BoundSearch{marks: marks, now: now, from: now.UTC().Truncate(day), until: now.UTC().Truncate(day).Add(day + soon), step: day}
	// Each day may take 24 names. A watermark from before so many counts as behind, whatever the bound.
	oldest := now.Add(-longestFilled * time.Duration(max(1, 24/len(s.namesOf(s.from, day)))))
	for _, mark := range marks.Sites {
		if !mark.Time.IsZero() && mark.Time.Before(s.from) {
			s.from = later(mark.Time, oldest).UTC().Truncate(day)
		}
	}
	s.bound = s.from
	return s
}

// Done reports whether the Verdict is known.
func (s *BoundSearch) Done() bool { return s.done }

// Candidates are names of partitions. Beyond are those of them that only a filter without a bound passes.
func (s *BoundSearch) Candidates() (all, beyond []string) {
	for at := s.now.UTC().Truncate(day).Add(day + soon); at.Sub(s.now) <= distant; at = at.Add(day) {
		beyond = append(beyond, s.namesOf(at, day)...)
	}
	for i := range 31 { // every month, day of the month and day of the week
		farOff := time.Date(2199, 1, 1, 0, 0, 0, 0, time.UTC)
		beyond = slices.Concat(beyond, s.namesOf(farOff.AddDate(0, 0, i), day), s.namesOf(farOff.AddDate(0, 1+i%11, 0), day))
	}
	beyond = slices.Compact(slices.Sorted(slices.Values(beyond)))
	for at := s.from; at.Before(s.until); at = at.Add(s.step) {
		all = append(all, s.namesOf(at, s.step)...)
	}
	return append(all, beyond...), beyond
}

// spanFormats spell a span of a column's values as Iceberg's partitions do, which the planner can read.
var spanFormats = map[time.Duration]string{day: "2006-01-02", time.Hour: "2006-01-02-15", time.Minute: "2006-01-02-15-04"}

// namesOf names a span in each layout. A filter may bound the column or the partitions' date, which is taken for the column's.
func (s *BoundSearch) namesOf(start time.Time, length time.Duration) (names []string) {
	own := s.marks.Column + "_@=" + start.Format(spanFormats[length])
	if len(s.marks.Layouts) == 0 {
		return []string{own}
	}
	for _, like := range s.marks.Layouts {
		for _, name := range spelledLike(like, start, length) {
			if !like.Columns().Has(s.marks.Column) { // the first term about a column counts, and a partition's range of it may be wider
				name = strings.TrimSuffix(own+"/"+name, "/")
			}
			names = append(names, name)
		}
	}
	return names
}

// spelledLike names partitions that cover a span. An hour's own column is left out, so that it may have any value.
// One that holds the date too must be given each, which is too many for minutes.
func spelledLike(like period.Period, start time.Time, length time.Duration) (names []string) {
	if lengthOf(like) >= length {
		return []string{like.At(start).Name}
	}
	switch date, _ := period.Parse(withoutColumns(like.Name, like.ClockColumns())); {
	case lengthOf(date) >= length:
		return []string{date.At(start).Name}
	case lengthOf(date) < time.Hour:
		return []string{""}
	default:
		for at := start; at.Before(start.Add(length)); at = at.Add(time.Hour) {
			names = append(names, date.At(at).Name)
		}
		return names
	}
}

// Take is given the candidates that each of the job's filters passes. A filter on one layout's column says nothing of another's, so a
// span counts only as far as the filter has a bound in its layout.
func (s *BoundSearch) Take(asked [][]string) {
	var last time.Time
	for _, passed := range asked {
		f, isBounded := filterOf(passed), false
		for _, in := range s.byLayout() {
			if _, beyond := in.Candidates(); slices.ContainsFunc(beyond, func(name string) bool { return f[name] }) {
				continue
			}
			isBounded, last = true, later(last, in.lastPassed(f))
		}
		s.open, s.anyIsBounded = s.open || !isBounded, s.anyIsBounded || isBounded
	}
	if !last.IsZero() {
		s.from, s.until, s.bound = last, last.Add(s.step), last.Add(s.step)
	}
	s.done = last.IsZero() || s.step == time.Minute || len(s.behind(s.bound)) == 0
	s.step = map[time.Duration]time.Duration{day: time.Hour, time.Hour: time.Minute}[s.step]
}

// byLayout gives a copy of the search for each layout.
func (s *BoundSearch) byLayout() (each []BoundSearch) {
	for i := range max(1, len(s.marks.Layouts)) {
		one := *s
		one.marks.Layouts = s.marks.Layouts[i:min(i+1, len(s.marks.Layouts))]
		each = append(each, one)
	}
	return each
}

// lastPassed gives the start of the last span that a filter passes, or zero.
func (s *BoundSearch) lastPassed(f filter) time.Time {
	for at := s.until.Add(-s.step); !at.Before(s.from); at = at.Add(-s.step) {
		if slices.ContainsFunc(s.namesOf(at, s.step), func(name string) bool { return f[name] }) {
			return at
		}
	}
	return time.Time{}
}

// behind lists the sites whose watermarks are before a time, and those that have none.
func (s *BoundSearch) behind(bound time.Time) []Mark {
	return slices.DeleteFunc(slices.Clone(s.marks.Sites), func(m Mark) bool { return !m.Time.IsZero() && !m.Time.Before(bound) })
}

// A Verdict says what a job must do about a table's watermarks.
type Verdict struct {
	// Behind are the sites that it must wait for: until they reach Bound or, if that is zero, until they have a watermark.
	Behind []Mark
	Bound  time.Time
	// Lowest is set if the job asks for whatever has come, and no site is behind. Every site has delivered the rows before it, and no others may be read.
	Lowest Mark
}

// Verdict needs the search to be Done. A job that is to read all that has come counts each site as behind that another is ahead of.
func (s *BoundSearch) Verdict(readsAll bool) (v Verdict) {
	if s.anyIsBounded {
		v.Bound = s.bound
	}
	if !s.open || len(s.marks.Sites) == 0 {
		v.Behind = s.behind(v.Bound)
		return v
	}
	byTime := func(a, b Mark) int { return a.Time.Compare(b.Time) }
	highest := slices.MaxFunc(s.marks.Sites, byTime).Time
	if v.Bound = later(v.Bound, s.lastMidnight(highest)); readsAll {
		v.Bound = later(v.Bound, highest)
	}
	if v.Behind = s.behind(v.Bound); len(v.Behind) == 0 {
		v.Lowest = slices.MinFunc(s.marks.Sites, byTime)
	}
	return v
}

// lastMidnight is how far every site must have come for a job without a bound. Its output may be a staging table, from which the next
// job takes yesterday, so no day that is over may be cut short. A table that has long had no rows has ended, and its last day is taken for today.
func (s *BoundSearch) lastMidnight(highest time.Time) time.Time {
	at := s.now.Add(-s.marks.Lateness.Truncate(day))
	if highest.IsZero() {
		return highest
	} else if at.Sub(highest) > longestGap {
		at = highest
	}
	year, month, date := at.In(s.now.Location()).Date()
	return time.Date(year, month, date, 0, 0, 0, 0, s.now.Location()).UTC()
}
