package await

// This file decides what a job must do about its tables' watermarks, once the bounds of its filters are known.

import (
	"slices"
	"time"

	"braid/internal/base/piece"
)

// A Verdict says what a job must do about one table's watermarks.
type Verdict struct {
	// Behind are the sites that it must wait for.
	Behind []Lag
	// Cutoff is set if the job asks for whatever has come, and no site is behind. Every site has delivered the rows before it.
	Cutoff Cutoff
}

// A Lag is a site that must reach Bound or, if that is zero, must have any watermark.
type Lag struct {
	Mark
	Bound time.Time
}

// A Cutoff is a time of its table's column. It is the watermark of a site in one of the job's tables, which Table gives by its place.
type Cutoff struct {
	Time  time.Time
	Site  piece.Site
	Table int
}

// Judge gives a verdict for each search of one job. All must be Done.
//
// A job that is to read all that has come counts each site as behind that another is ahead of. If it cuts off, all the tables that it
// reads without a bound end together. Otherwise a union or a join of them would have rows of one that the other has yet to deliver,
// and the next run of an incremental model would skip those.
func Judge(searches []*BoundSearch, readsAll, cutsOff bool) []Verdict {
	// The cutoff holds for a table's bounded readings too, so it may not fall before the last instant that any of those needs.
	var needed time.Time
	var lateness time.Duration
	joins := func(s *BoundSearch) bool { return cutsOff && s.isOpen() && !s.hasEnded() }
	for _, s := range searches {
		if joins(s) {
			needed, lateness = later(needed, s.instantOf(s.latestNeed())), max(lateness, s.marks.Lateness)
		}
	}
	verdicts := make([]Verdict, len(searches))
	var lowest Cutoff
	for i, s := range searches {
		var floor time.Time
		if joins(s) {
			floor = s.ownTimeOf(needed)
		}
		verdicts[i] = s.verdict(readsAll, floor)
		verdicts[i].Cutoff.Table = i
		if own := verdicts[i].Cutoff; joins(s) && !own.Time.IsZero() {
			if s.marks.Dates { // the watermark's own day is not whole
				own.Time = own.Time.Truncate(day)
			}
			own.Time = s.instantOf(own.Time)
			if lowest.Time.IsZero() || own.Time.Before(lowest.Time) {
				lowest = own
			}
		}
	}
	for i, s := range searches {
		shared := lowest
		shared.Time = later(s.ownTimeOf(lowest.Time), later(s.latestNeed(), s.lastMidnight(lateness)))
		if joins(s) && lowest.Table != i && shared.Time.Before(verdicts[i].Cutoff.Time) {
			verdicts[i].Cutoff = shared
		}
	}
	return verdicts
}

// verdict is for one table alone. If the job reads it without a bound, every site must also reach floor.
func (s *BoundSearch) verdict(readsAll bool, floor time.Time) (v Verdict) {
	isOpen := s.isOpen()
	if isOpen {
		floor = later(floor, s.lastMidnight(s.marks.Lateness))
	}
	if isOpen && readsAll {
		floor = later(floor, s.highest())
	}
	for _, mark := range s.marks.Sites {
		if bound := later(floor, s.needAt(mark)); mark.Time.IsZero() || mark.Time.Before(bound) {
			v.Behind = append(v.Behind, Lag{mark, bound})
		}
	}
	if isOpen && len(v.Behind) == 0 {
		lowest := slices.MinFunc(s.marks.Sites, func(a, b Mark) int { return a.Time.Compare(b.Time) })
		v.Cutoff = Cutoff{Time: lowest.Time, Site: lowest.Site}
	}
	return v
}

// isOpen reports whether some filter has no bound at some site.
func (s *BoundSearch) isOpen() bool {
	return slices.ContainsFunc(s.ends, func(ends map[axis]*end) bool {
		return slices.ContainsFunc(s.marks.Sites, func(mark Mark) bool { _, isBounded := s.needOf(mark, ends); return !isBounded })
	})
}

// needAt is how far a site must have come for the filters that have bounds, or zero.
func (s *BoundSearch) needAt(mark Mark) (latest time.Time) {
	for _, ends := range s.ends {
		need, _ := s.needOf(mark, ends)
		latest = later(latest, need)
	}
	return latest
}

func (s *BoundSearch) latestNeed() (latest time.Time) {
	for _, mark := range s.marks.Sites {
		latest = later(latest, s.needAt(mark))
	}
	return latest
}

func (s *BoundSearch) highest() (highest time.Time) {
	for _, mark := range s.marks.Sites {
		highest = later(highest, mark.Time)
	}
	return highest
}

// hasEnded reports whether the table has long had no rows.
func (s *BoundSearch) hasEnded() bool {
	return s.now.Add(-s.marks.Lateness.Truncate(day)).Sub(s.highest()) > longestGap
}

// instantOf reads a time of the column as SQL does when it compares that with an instant. Zero stays zero.
func (s *BoundSearch) instantOf(own time.Time) time.Time {
	if !s.marks.Local || own.IsZero() {
		return own
	}
	return inZone(own, s.now.Location())
}

// ownTimeOf is the reverse of instantOf.
func (s *BoundSearch) ownTimeOf(instant time.Time) time.Time {
	if !s.marks.Local || instant.IsZero() {
		return instant
	}
	return instant.Add(offsetAt(instant, s.now.Location()))
}

// lastMidnight is how far every site must have come for a job without a bound. Its output may be a staging table, from which the next
// job takes yesterday, so no day that is over may be cut short. The last day of a table that has ended is taken for today.
func (s *BoundSearch) lastMidnight(lateness time.Duration) time.Time {
	at, highest, zone := s.now.Add(-lateness.Truncate(day)), s.highest(), s.now.Location()
	if highest.IsZero() {
		return highest
	} else if s.hasEnded() {
		at = s.instantOf(highest)
	}
	shown := at.Add(offsetAt(at, zone)).UTC().Truncate(day)
	instant := inZone(shown, zone)
	if !s.marks.Local {
		return instant
	}
	// Times without a zone may be in UTC or in the job's zone. The later of the two midnights counts, unless the slower of those
	// clocks has yet to show it and nothing rules that clock out. The job would then wait for hours every night.
	offset := shown.Sub(instant)
	isFaster := slices.ContainsFunc(s.marks.Sites, func(m Mark) bool { return m.LeastZone > min(0, offset) })
	if last := later(shown, instant); isFaster || !later(highest, s.now.Add(min(0, offset))).Before(last) {
		return last
	}
	return earlier(shown, instant)
}
