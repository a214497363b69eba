package await

// This file relates the two kinds of time in a table that has watermarks: that of its rows' column, and the dates in its partitions'
// names. A site may name its folders by any clock, so only its rows can show how far apart the two are. See journal/two-clocks.md.

import (
	"maps"
	"slices"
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
type Offsets struct {
	Least, Most time.Duration
	// Lead is the longest time by which any row has come before its partition's start.
	Lead time.Duration
}

// offsetsOf passes over rows that are farther from their partitions than a time zone explains. One row that is late, or from a wrong
// clock, looks just like another zone. So it counts only in the direction that makes jobs wait, and only in the newest partitions.
func offsetsOf(extents []Extent) Offsets {
	leasts, mosts := map[time.Time]time.Duration{}, map[time.Time]time.Duration{}
	note := func(p period.Period, row time.Time) {
		if _, known := leasts[p.Start]; !known {
			leasts[p.Start], mosts[p.Start] = farthestWest, farthestZone
		}
		if least := p.Start.Sub(row); least <= farthestZone {
			leasts[p.Start] = max(leasts[p.Start], -roundDown(clockSkew-least))
		}
		if most := p.End.Sub(row); most >= farthestWest {
			mosts[p.Start] = min(mosts[p.Start], roundDown(most+clockSkew))
		}
	}
	for _, e := range extents {
		note(e.First, e.From)
		note(e.Last, e.To)
	}
	if len(leasts) == 0 {
		return Offsets{Least: farthestWest, Most: farthestZone}
	}
	highest, lowest := slices.Sorted(maps.Values(leasts)), slices.Sorted(maps.Values(mosts))
	slices.Reverse(highest)
	o := Offsets{Least: highest[0], Most: lowest[0], Lead: max(0, highest[0])}
	if len(leasts) > witnesses { // the newest may not be whole
		newest := slices.MaxFunc(slices.Collect(maps.Keys(mosts)), time.Time.Compare)
		o.Least, o.Most = highest[witnesses-1], min(lowest[witnesses-1], mosts[newest])
	}
	// A date may end before midnight only if rows fill it from end to end. Otherwise its evenings may merely have been quiet.
	if isFilled := len(leasts) > witnesses && o.Least <= o.Most && o.Most-o.Least <= time.Hour; !isFilled {
		o.Least = min(o.Least, 0)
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
	if _, high := o.sorted(); !known {
		offset = min(high, 0)
	}
	if o.Lead > 0 {
		offset = max(offset, o.Lead)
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
