package await

// This file finds how far a job's filters reach in time. The planner can only say which spans of time a filter passes. So the search
// tries days, then the hours of the last day that passed, and then minutes.
//
// A filter may bound the column, the partitions' date, or both together. So each is searched along several axes: the partitions' dates
// alone, and the column's times together with the dates that a site's rows of that time can have. Any of them gives a true bound.

import (
	"maps"
	"slices"
	"strings"
	"time"

	"braid/internal/base/period"
)

// A BoundSearch is for one job and one table. Until it is Done, have the job's filters tried on its Candidates, and give it the answer.
type BoundSearch struct {
	marks Watermarks
	now   time.Time
	// The first round tries the days from first until horizon. Each later one divides a span of the round before into steps.
	first, horizon time.Time
	step           time.Duration
	axes           []axis
	// ends has one for each filter and each axis. It is nil until the first answer.
	ends []map[axis]*end
}

// An axis is the dates of the partitions, or else the times of the column at the sites that have some offsets.
type axis struct {
	isDate  bool
	offsets Offsets
}

// An end says how far one filter reaches along one axis.
type end struct {
	// layouts are those in which the filter has a bound. A filter on one layout's column says nothing of another's.
	layouts []period.Period
	// The filter passes nothing from bound on. If from is not zero, the search goes on between the two.
	from, bound time.Time
}

// NewBoundSearch is for a job whose clock says now, in its own zone. Nothing before the lowest watermark is tried, since every site has that.
// A bound after the end of tomorrow counts as none, since no job would wait so long.
func NewBoundSearch(marks Watermarks, now time.Time) *BoundSearch {
	today := now.UTC().Truncate(day)
	s := &BoundSearch{marks: marks, now: now, first: today, horizon: today.Add(day + soon), step: day}
	if len(marks.Layouts) > 0 {
		s.axes = []axis{{isDate: true}}
	} else {
		s.marks.Layouts = []period.Period{{}}
	}
	s.marks.Sites = slices.Clone(marks.Sites)
	for i, mark := range marks.Sites {
		if own := (axis{offsets: mark.Offsets}); !slices.Contains(s.axes, own) {
			s.axes = append(s.axes, own)
		}
		if _, known := mark.Offsets.ofZone(now.Location(), mark.Sealed); known && !mark.Sealed.IsZero() {
			s.marks.Sites[i].Time = later(mark.Time, mark.Offsets.firstRowOf(mark.Sealed, now.Location()))
		}
	}
	// A watermark from before so many names counts as behind, whatever the bound.
	names := len(s.namesIn(today, today.Add(day), s.axes, s.marks.Layouts))
	oldest := now.Add(-longestFilled * time.Duration(max(1, 24/max(1, names))))
	for _, mark := range s.marks.Sites {
		if low, _ := mark.Offsets.sorted(); !mark.Time.IsZero() {
			s.first = earlier(s.first, later(mark.Time.Add(min(0, low)), oldest).UTC().Truncate(day))
		}
	}
	return s
}

// Done reports whether the search has ended.
func (s *BoundSearch) Done() bool {
	return s.ends != nil && !slices.ContainsFunc(s.ends, func(ends map[axis]*end) bool {
		return slices.ContainsFunc(s.axes, func(a axis) bool { return !ends[a].from.IsZero() })
	})
}

// Candidates are names of partitions.
func (s *BoundSearch) Candidates() (names []string) {
	if s.ends == nil {
		names = slices.Concat(s.namesIn(s.first, s.horizon, s.axes, s.marks.Layouts), s.namesBeyond(s.axes, s.marks.Layouts))
	}
	for _, ends := range s.ends {
		for _, a := range s.axes {
			if e := ends[a]; !e.from.IsZero() {
				names = append(names, s.namesIn(e.from, e.bound, []axis{a}, e.layouts)...)
			}
		}
	}
	return slices.Compact(slices.Sorted(slices.Values(names)))
}

// namesBeyond are those that only a filter without a bound passes.
func (s *BoundSearch) namesBeyond(axes []axis, layouts []period.Period) []string {
	names := s.namesIn(s.horizon, s.now.Add(distant), axes, layouts)
	farOff := time.Date(2199, 1, 1, 0, 0, 0, 0, time.UTC)
	names = append(names, s.namesIn(farOff, farOff.AddDate(0, 1, 0), axes, layouts)...) // every day of the month and of the week
	for month := 1; month < 12; month++ {
		names = append(names, s.namesIn(farOff.AddDate(0, month, 0), farOff.AddDate(0, month, 1), axes, layouts)...)
	}
	return names
}

// spanFormats spell a span of a column's values as Iceberg's partitions do, which the planner can read.
var spanFormats = map[time.Duration]string{day: "2006-01-02", time.Hour: "2006-01-02-15", time.Minute: "2006-01-02-15-04"}

// namesIn names each step between two times.
func (s *BoundSearch) namesIn(from, until time.Time, axes []axis, layouts []period.Period) []string {
	names := map[string]bool{}
	for at := from; at.Before(until); at = at.Add(s.step) {
		own := s.marks.Column + "_@=" + at.Format(spanFormats[s.step])
		for _, a := range axes {
			for _, like := range layouts {
				offsets := a.offsets
				if like.Columns().Has(s.marks.Column) {
					offsets = Offsets{}
				}
				low, high := offsets.sorted()
				for _, name := range spelledLike(like, at.Add(low), at.Add(s.step+high), s.step) {
					// The first term about a column counts, and a partition's range of it may be wider.
					if !a.isDate && !like.Columns().Has(s.marks.Column) {
						name = strings.TrimSuffix(own+"/"+name, "/")
					}
					names[name] = true
				}
			}
		}
	}
	return slices.Sorted(maps.Keys(names))
}

// mostSpelled bounds the partitions that stand for one step: the hours of a day, and of all the zones around it.
const mostSpelled = 64

// spelledLike names partitions that cover a span. Columns that are finer than the step are left out, so that they may have any value.
// One that holds the date too must be given each. If those are too many, the only name is empty, which rules out nothing.
func spelledLike(like period.Period, from, until time.Time, step time.Duration) (names []string) {
	if lengthOf(like) < step {
		like, _ = period.Parse(withoutColumns(like.Name, like.ClockColumns()))
	}
	length := min(lengthOf(like), day)
	if length == 0 || until.Sub(from) > mostSpelled*length {
		return []string{""}
	}
	for at := from.Truncate(length); at.Before(until); at = at.Add(length) {
		names = append(names, like.At(at).Name)
	}
	return names
}

// Take is given the candidates that each of the job's filters passes. The filters must come in the same order each time.
func (s *BoundSearch) Take(asked [][]string) {
	if s.ends == nil {
		s.begin(asked)
	}
	for i, passed := range asked {
		f := filterOf(passed)
		for _, a := range s.axes {
			if e := s.ends[i][a]; !e.from.IsZero() {
				s.narrow(e, a, f)
			}
		}
		// A finer bound could change nothing once every site has passed this one.
		if s.step == time.Minute || !s.isBehind(s.ends[i]) {
			for _, a := range s.axes {
				s.ends[i][a].from = time.Time{}
			}
		}
	}
	s.step = map[time.Duration]time.Duration{day: time.Hour, time.Hour: time.Minute}[s.step]
}

// begin finds in which layouts each filter has a bound.
func (s *BoundSearch) begin(asked [][]string) {
	s.ends = []map[axis]*end{}
	filters := make([]filter, len(asked))
	for i, passed := range asked {
		filters[i], s.ends = filterOf(passed), append(s.ends, map[axis]*end{})
		for _, a := range s.axes {
			s.ends[i][a] = &end{}
		}
	}
	for _, a := range s.axes {
		for _, like := range s.marks.Layouts {
			beyond := s.namesBeyond([]axis{a}, []period.Period{like})
			for i, f := range filters {
				if e := s.ends[i][a]; !f.passesAnyOf(beyond) {
					e.layouts, e.from, e.bound = append(e.layouts, like), s.first, s.horizon
				}
			}
		}
	}
}

// narrow moves an end to the last step that its filter passes.
func (s *BoundSearch) narrow(e *end, a axis, f filter) {
	for at := e.bound.Add(-s.step); !at.Before(e.from); at = at.Add(-s.step) {
		if f.passesAnyOf(s.namesIn(at, at.Add(s.step), []axis{a}, e.layouts)) {
			e.from, e.bound = at, at.Add(s.step)
			return
		}
	}
	// A wide span can pass though none of its parts does, since its times and its dates are tried in every combination.
	e.from, e.bound = time.Time{}, e.from
}

func (f filter) passesAnyOf(names []string) bool {
	return slices.ContainsFunc(names, func(name string) bool { return f[name] })
}

// needOf gives the time that a site's watermark must reach for one filter. It reports false if the filter has no bound there.
func (s *BoundSearch) needOf(mark Mark, ends map[axis]*end) (need time.Time, isBounded bool) {
	if e := ends[axis{offsets: mark.Offsets}]; len(e.layouts) > 0 {
		need, isBounded = e.bound, true
	}
	if e := ends[axis{isDate: true}]; e != nil && len(e.layouts) > 0 {
		byDate := mark.Offsets.lastRowOf(e.bound, s.now.Location())
		if !mark.Sealed.Before(e.bound) {
			byDate = earlier(byDate, mark.Time)
		}
		if !isBounded || byDate.Before(need) {
			need = byDate
		}
		return need, true
	}
	return need, isBounded
}

func (s *BoundSearch) isBehind(ends map[axis]*end) bool {
	return slices.ContainsFunc(s.marks.Sites, func(mark Mark) bool {
		need, isBounded := s.needOf(mark, ends)
		return isBounded && mark.Time.Before(need)
	})
}
