package await

// This file lets the days that have expired speak for a table's rhythm. Without them, a gap would look like the time
// before the table began as soon as the days before it had gone, and a short history would show no days of rest.

import (
	"slices"
	"time"

	"braid/internal/base/period"
)

// An Expiry is what retention has taken from a table.
type Expiry struct {
	// By has the columns of the date by which rows expire.
	By period.Columns
	// Gone are the runs of whole days that have expired, the oldest first. Unread are those of them that may never have had rows.
	// Only their starts and ends are set.
	Gone, Unread []period.Period
}

// expiryBy gives the table's Expiry, unless that goes by another date.
func expiryBy(columns period.Columns, sites []Site) Expiry {
	if e := sites[0].Expiry; len(e.By) > 0 && columns.Has(e.By[0]) {
		return e
	}
	return Expiry{}
}

func (e Expiry) hadDay(midnight time.Time) bool {
	covers := overlapping(period.Period{Start: midnight, End: midnight.Add(day)})
	return slices.ContainsFunc(e.Gone, covers) && !slices.ContainsFunc(e.Unread, covers)
}

// end is zero if nothing has expired.
func (e Expiry) end() (end time.Time) {
	if len(e.Gone) > 0 {
		end = e.Gone[len(e.Gone)-1].End
	}
	return end
}

// startOf gives the time from which a layout's periods are made up. That is before its first one if the table has
// skipped those after the last that expired. The kept periods may be too few to show a slow beat, such as
// a weekly one, so it takes expired ones that came in a row.
func startOf(c *Calendar, first period.Period) time.Time {
	end, length := c.expiry.end(), max(day, lengthOf(first))
	inARow := func(run period.Period) bool {
		for end.Sub(run.End) < lately && run.End.After(run.Start) && !c.expiry.hadDay(run.End.Add(-day)) {
			run.End = run.End.Add(-day) // an unread day shows no beat, but those before it do
		}
		return end.Sub(run.End) < lately && 2*lengthOf(run) > 3*length
	}
	if midnight := first.Start.Truncate(day); !end.Before(midnight) || c.loaded[0].Start.Before(midnight) || !slices.ContainsFunc(c.expiry.Gone, inARow) {
		return first.Start
	}
	return slices.MaxFunc([]time.Time{end, first.Start.Truncate(day).Add(-longestGap)}, time.Time.Compare)
}

// followsExpiry reports whether a period lies between the expired days and the first loaded one.
func followsExpiry(c *Calendar, p period.Period) bool {
	return len(c.expiry.Gone) > 0 && !p.Start.Before(c.expiry.end()) && p.Start.Before(c.loaded[0].Start.Truncate(day))
}

// wasSteady reports whether the table seldom missed its beat in the last weeks that have expired, even with the gap that follows
// them and so many breaks since. Its kept days may have no break only because they are few.
func wasSteady(c *Calendar, breaks int) bool {
	if len(c.expiry.Gone) == 0 {
		return false
	}
	days, missing := len(c.days), true
	for at := c.expiry.end().Add(-day); !at.Before(c.expiry.Gone[0].Start) && c.expiry.end().Sub(at) <= longestGap; at = at.Add(-day) {
		switch {
		case c.expiry.hadDay(at):
			days, missing = days+1, false
		case !missing && c.isOnBeat(at):
			breaks, missing = breaks+1, true
		}
	}
	return isSteady(breaks+1, days)
}
