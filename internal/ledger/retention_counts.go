package ledger

// This file keeps count of what has expired. The counts tell whether a load skips only
// files whose rows the table once had, and whether a day that is loaded again is whole.

import (
	"maps"
	"slices"
	"time"

	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// countedDays adds about 1 KB to the head. Only seals can show that an older day is whole again.
const countedDays = 92

func (r Retention) dayNumber(partition string) int64 {
	p, _ := r.By.Parse(partition)
	return p.Start.Truncate(wholeDay).Unix() / int64(wholeDay/time.Second)
}

// checksum sums up how many files some partitions have on which days.
func (r Retention) checksum(partitions []Partition) (sum int64) {
	for _, p := range partitions {
		sum += int64(p.Files) * r.dayNumber(p.Name)
	}
	return sum
}

// counting adds the files and rows of a load's partitions as they expire.
func (r Retention) counting(load Load) Retention {
	r.FileSums, r.DayRows = maps.Collect(maps.All(r.FileSums)), maps.Collect(maps.All(r.DayRows)) // copies, even of none
	r.FileSums[load.Origin()] += r.checksum(load.Partitions)
	for _, p := range load.Partitions {
		// A count that began after some of the day had expired would be too low.
		if _, counted := r.DayRows[r.dayNumber(p.Name)]; counted || !r.isWithin(r.Gone, p.Name) {
			r.DayRows[r.dayNumber(p.Name)] += p.Rows
		}
	}
	for _, day := range slices.Sorted(maps.Keys(r.DayRows))[:max(0, len(r.DayRows)-countedDays)] {
		delete(r.DayRows, day)
	}
	return r
}

func (r Retention) isWithin(spans []span, partition string) bool {
	p, _ := r.By.Parse(partition)
	return slices.ContainsFunc(spans, func(s span) bool { return !p.Start.Before(s.From) && !p.End.After(s.To) })
}

// neverRead gives those of the partitions that a site's load skips whose rows the bounds in Expired may not cover. That is all of
// them, unless they have just the files that have expired at the site or are about to, as when it loads one growing folder.
func (r Retention) neverRead(site piece.Site, skipped []Partition, expiring []Load) []Partition {
	sum, known := r.FileSums[site], r.Gone
	for _, load := range expiring {
		if load.Origin() == site {
			sum, known = sum+r.checksum(load.Partitions), r.withDays(known, load.Partitions)
		}
	}
	if sum != r.checksum(skipped) {
		known = nil
	}
	return except(skipped, func(p Partition) bool { return r.isWithin(known, p.Name) || r.isWithin(r.PassedOver, p.Name) })
}

// PartlyBack names the periods that had expired and have been loaded since, but not with all the rows that they had.
// It lists each under the sites that had begun by then, and have not sealed it.
func PartlyBack(t Table) map[piece.Site][]string {
	r := t.Retention
	if !r.SomeAreBack() {
		return nil
	}
	var again []Partition
	rows := map[int64]int64{}
	for _, load := range t.Loads {
		for _, p := range load.Partitions {
			if p.Rows > 0 && load.first() > r.Advanced && r.isWithin(r.Gone, p.Name) {
				again = append(again, p)
				rows[r.dayNumber(p.Name)] += p.Rows
			}
		}
	}
	short := r.periodsOf(r.withDays(nil, except(again, func(p Partition) bool {
		had, counted := r.DayRows[r.dayNumber(p.Name)]
		return counted && rows[r.dayNumber(p.Name)] >= had && !r.isWithin(r.PassedOver, p.Name)
	})))
	bySite := map[piece.Site][]string{}
	for site, first := range r.Began {
		began, _ := period.Parse(first)
		sealed := sealedBy(Declaration{}, nil, t.Seals, site) // by the date alone, whatever else the seals name
		bySite[site] = except(short, func(name string) bool { p, _ := period.Parse(name); return !p.End.After(began.Start) || sealed(name) })
	}
	return bySite
}
