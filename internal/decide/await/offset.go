package await

// This file relates the two kinds of time in a table that has watermarks: that of its rows' column, and the dates in its partitions'
// names. A site may name its folders by any clock, so only its rows can show how far apart the two are. See journal/two-clocks.md.

import (
	"time"

	"braid/internal/base/period"
)

const (
	// Every time zone's offset is a multiple of zoneStep, from farthestWest to farthestZone.
	zoneStep, farthestWest = 15 * time.Minute, -12 * time.Hour
	// offsetMemory is how long before a site's newest partition its loads still count. A zone's offset changes twice a year.
	offsetMemory = 3 * day
)

// An Extent has the first and the last of one load's partitions, and the times of its first and its last row.
type Extent struct {
	First, Last period.Period
	From, To    time.Time
}

// IsRecent reports whether a partition is late enough to show a site's present offsets.
func (newest Dated) IsRecent(p period.Period) bool {
	return p.End.After(newest.Start.Add(-offsetMemory))
}

// Offsets bound how far the dates of a site's partitions are ahead of its rows' times. Rows that stray from their partitions can make
// Least the greater.
type Offsets struct{ Least, Most time.Duration }

// offsetsOf passes over rows that are farther from their partitions than a time zone explains.
func offsetsOf(extents []Extent) Offsets {
	o := Offsets{farthestWest, farthestZone}
	for _, e := range extents {
		for _, least := range []time.Duration{e.First.Start.Sub(e.From), e.Last.Start.Sub(e.To)} {
			if least <= farthestZone {
				o.Least = max(o.Least, -roundDown(clockSkew-least))
			}
		}
		for _, most := range []time.Duration{e.First.End.Sub(e.From), e.Last.End.Sub(e.To)} {
			if most >= farthestWest {
				o.Most = min(o.Most, roundDown(most+clockSkew))
			}
		}
	}
	return o
}

func roundDown(d time.Duration) time.Duration { return d - (d%zoneStep+zoneStep)%zoneStep }

func (o Offsets) sorted() (low, high time.Duration) {
	return min(o.Least, o.Most), max(o.Least, o.Most)
}

func (o Offsets) allow(offset time.Duration) bool {
	low, high := o.sorted()
	return low <= offset && offset <= high
}

// ofZone gives a zone's offset at some local time, if the site's partitions seem to go by that zone. UTC is tried first.
func (o Offsets) ofZone(zone *time.Location, at time.Time) (time.Duration, bool) {
	if o.allow(0) {
		return 0, true
	}
	at = inZone(at, zone)
	return offsetAt(at, zone), o.allow(offsetAt(at, zone)) || o.allow(offsetAt(at.Add(-offsetMemory), zone))
}

// lastRowOf gives the time by which the rows of the partitions before some date end. Without a zone that fits, it is the latest that
// the site's rows allow.
func (o Offsets) lastRowOf(date time.Time, zone *time.Location) time.Time {
	offset, known := o.ofZone(zone, date)
	if !known {
		offset, _ = o.sorted()
	}
	return date.Add(-offset)
}

// firstRowOf gives the time before which no row belongs to a partition from some date on. Without a zone that fits, it goes by how far
// rows have lain outside their partitions' dates.
func (o Offsets) firstRowOf(date time.Time, zone *time.Location) time.Time {
	offset, known := o.ofZone(zone, date)
	switch low, high := o.sorted(); {
	case known && offset == 0 && o.Least > o.Most: // late rows are put in the partition of the day on which they came
		offset = high
	case known:
	case low > 0:
		offset = o.Least
	default:
		offset = high
	}
	return date.Add(-offset)
}

func offsetAt(instant time.Time, zone *time.Location) time.Duration {
	_, seconds := instant.In(zone).Zone()
	return time.Duration(seconds) * time.Second
}

// inZone gives the instant at which a zone's clocks show a time that is written as UTC.
func inZone(shown time.Time, zone *time.Location) time.Time {
	shown = shown.UTC()
	return time.Date(shown.Year(), shown.Month(), shown.Day(), shown.Hour(), shown.Minute(), shown.Second(), 0, zone).UTC()
}
