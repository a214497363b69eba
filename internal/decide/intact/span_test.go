package intact

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"
)

// Each layout is that of a partition, with the terms after the bar left out of its date.
func TestOldDatesAreNotForgottenAndNewerOnesAreNotHeld(t *testing.T) {
	for layout, hours := range map[string]int{
		"day=2006-01-02|/depot=x": 24, "dt=20060102|/hour=15": 24, "year=2006/month=1/day=2|": 24, "year=2006/month=01/day=02|": 7 * 24,
		"ts=2006-01-02 15:04:05|": 1, "hour=2006-01-02-15|": 6, "month=2006-01|": 31 * 24, "year=2006/date=2006-01-02|": 24,
	} {
		random, date := rand.New(rand.NewPCG(1, 0)), layout[:strings.Index(layout, "|")]
		at := func(n int) time.Time { return time.Date(2019, 10, 12, n*hours, 0, 0, 0, time.UTC) }
		var old Spans
		var named, lost []string
		const removed = 1000
		for n := range removed {
			if random.IntN(7) > 1 {
				lost, named = append(lost, at(n).Format(date)), append(named, at(n).Format(strings.Replace(layout, "|", "", 1)))
			}
			if n%20 == 0 {
				old, named = old.Absorb(named)
			}
		}
		old, named = old.Absorb(append(named, "depot=x", at(removed+9).Format(date)))
		held := slices.Concat(old.Names(), named)
		for _, name := range append(lost, "depot=x", at(removed+9).Format(date)) {
			if !slices.Contains(held, name) {
				t.Fatalf("%s: %s is forgotten by %+v", layout, name, old)
			}
		}
		for n := removed; n < removed+9; n++ {
			if slices.Contains(held, at(n).Format(date)) {
				t.Errorf("%s: jobs wait for %s, which is whole", layout, at(n).Format(date))
			}
		}
		if len(named) > mostNamed+1 {
			t.Errorf("%s: %d names are left beside %+v", layout, len(named), old)
		}
	}
}

func TestDatesThatNoSpanHasRoomForKeepTheirNames(t *testing.T) {
	var names []string
	for n := range 500 {
		names = append(names, time.Unix(1e9+int64(n*n*n), 0).UTC().Format("ts=2006-01-02T15:04:05"), fmt.Sprintf("ts=%d-01-01T00:00:00+02:00", 1900+n%200))
	}
	old, left := Spans{}.Absorb(names)
	held := slices.Concat(old.Names(), left)
	if held = sortedSet(held); len(old) > mostSpans || len(held) > len(names)+mostSpans*mostSteps {
		t.Errorf("%d spans stand for %d names", len(old), len(held))
	}
	for _, name := range names {
		if _, found := slices.BinarySearch(held, name); !found {
			t.Fatalf("%s is forgotten", name)
		}
	}
}

// Each of 30 depots has its own marker each day, so five years remove more files, partitions and markers than a record has room for.
func TestARecordOutlastsYearsOfALifecycleRule(t *testing.T) {
	const days, depots = 5 * 365, 30
	day := func(n int) string { return time.Date(2020, 1, 1+n, 0, 0, 0, 0, time.UTC).Format("day=2006-01-02") }
	var record Record
	var waiting []string
	for year := range 5 {
		listing := Listing{Top: "/t"}
		for n := year * 365 * depots; n < (year+1)*365*depots; n++ {
			name := fmt.Sprint(day(n/depots), "/depot=", n%depots)
			listing.Before = append(listing.Before, File{Partition: name, Version: uint64(n), MarkedIn: Key("/t/" + name + "/")})
		}
		record, waiting = record.Judge(listing)
	}
	if len(record.Gaps) > mostFiles || len(record.Unlisted) > mostNamed || len(record.Awaited) > 0 {
		t.Errorf("the record has %d gaps, %d names and %d markers", len(record.Gaps), len(record.Unlisted), len(record.Awaited))
	}
	old, named := record.Old.Absorb(waiting)
	held := sortedSet(slices.Concat(old.Names(), named))
	if len(held) != days || held[0] != day(0) || held[days-1] != day(days-1) {
		t.Errorf("jobs wait for %d dates from %q, want the %d that have gone", len(held), held[0], days)
	}
}
