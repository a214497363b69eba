package tabledb

// This file keeps count of what has expired. The counts tell whether a load skips only
// files whose rows the table once had, and whether a day that is loaded again is whole.

import (
	"hash/crc32"
	"maps"
	"math"
	"slices"
	"time"

	"braid/internal/base/partition"
	"braid/internal/base/period"
	"braid/internal/base/piece"
)

// countedDays adds about 1 KB to the head. Only seals can show that an older day is whole again.
const countedDays = 92

// countedAtASite adds about 500 bytes for each site.
const countedAtASite = 40

func (r Retention) dayNumber(partition string) int64 {
	p, _ := r.By.Parse(partition)
	return p.Start.Truncate(wholeDay).Unix() / int64(wholeDay/time.Second)
}

// weightedRows is a partition's term in a checksum of its day, so that more rows of one region do not pass for those of another.
func weightedRows(p Partition) int64 {
	return p.Rows * (1 + int64(crc32.ChecksumIEEE([]byte(partition.Guess(p.Name).Key()))>>8))
}

// A tally tells one site's files from others, day by day: by their number and, where that is known, by the sum of their hashes.
type tally struct {
	files    map[int64]int64
	contents map[int64]uint32
}

func (r Retention) expiredAt(site piece.Site) tally {
	return tally{r.DayFiles[site], r.DayContents[site]}
}

// withFiles adds those of some partitions to a copy of a tally.
func (r Retention) withFiles(t tally, partitions []Partition) tally {
	t = tally{maps.Collect(maps.All(t.files)), maps.Collect(maps.All(t.contents))} // a copy, even of none
	for _, p := range partitions {
		day := r.dayNumber(p.Name)
		if _, known := t.contents[day]; p.Contents != 0 && (known || t.files[day] == 0) {
			t.contents[day] += p.Contents
		} else if p.Files > 0 {
			delete(t.contents, day)
		}
		t.files[day] += int64(p.Files)
	}
	return t
}

// withTally stores the newest days of a site's tally.
func (r Retention) withTally(site piece.Site, t tally) Retention {
	r.DayFiles, r.DayContents = maps.Collect(maps.All(r.DayFiles)), maps.Collect(maps.All(r.DayContents))
	r.DayFiles[site], r.DayContents[site] = newestDays(t.files, countedAtASite), t.contents
	maps.DeleteFunc(t.contents, func(day int64, _ uint32) bool { return t.files[day] == 0 })
	return r
}

// has reports whether another tally has just this one's files of a day. A load's announcement has no hashes, but its offer will.
func (t tally) has(other tally, day int64) bool {
	sum, known := t.contents[day]
	otherSum, otherKnown := other.contents[day]
	return t.files[day] > 0 && t.files[day] == other.files[day] && (!known || !otherKnown || sum == otherSum)
}

func newestDays(byDay map[int64]int64, most int) map[int64]int64 {
	for _, day := range slices.Sorted(maps.Keys(byDay))[:max(0, len(byDay)-most)] {
		delete(byDay, day)
	}
	return byDay
}

// counting adds the files and rows of a load's partitions as they expire.
func (r Retention) counting(load Load) Retention {
	r = r.withTally(load.Origin(), r.withFiles(r.expiredAt(load.Origin()), load.Partitions))
	r.DayRows = maps.Collect(maps.All(r.DayRows))
	for _, p := range load.Partitions {
		// A count that began after some of the day had expired would be too low.
		if _, counted := r.DayRows[r.dayNumber(p.Name)]; counted || !r.isWithin(r.Gone, p.Name) {
			r.DayRows[r.dayNumber(p.Name)] += weightedRows(p)
		}
	}
	r.DayRows = newestDays(r.DayRows, countedDays)
	return r
}

// isBack reports whether a load has brought rows to a partition after its date had expired.
func (r Retention) isBack(load Load, p Partition) bool {
	return load.FirstVersion() > r.Advanced && r.isWithin(r.Gone, p.Name)
}

// rowsBack sums up such partitions by day, as DayRows does.
func (r Retention) rowsBack(loads []Load) (again []Partition, rows map[int64]int64) {
	rows = map[int64]int64{}
	for _, load := range loads {
		for _, p := range load.Partitions {
			if p.Rows > 0 && r.isBack(load, p) {
				again = append(again, p)
				rows[r.dayNumber(p.Name)] += weightedRows(p)
			}
		}
	}
	return again, rows
}

// isWhole reports whether a partition's day has just the rows that expired, given those that are back.
func (r Retention) isWhole(rows map[int64]int64, p Partition) bool {
	had, counted := r.DayRows[r.dayNumber(p.Name)]
	return counted && rows[r.dayNumber(p.Name)] == had && !r.isWithin(r.PassedOver, p.Name)
}

// recounted prepares the counts for days that are whole again, whose rows must not count twice when they expire once more.
// Their files are counted as they are now, since they may have been compacted. The function leaves them out of a load.
//
// A day that is only partly back is not left out. Its rows may be new ones, and too high a count only keeps a warning.
func (r Retention) recounted(loads []Load) (_ Retention, uncounted func(Load) Load) {
	if !r.Reopened {
		return r, func(load Load) Load { return load }
	}
	was := r
	_, rows := was.rowsBack(loads)
	isCounted := func(load Load, p Partition) bool { return was.isBack(load, p) && was.isWhole(rows, p) }
	files := map[piece.Site]tally{}
	for _, load := range loads {
		if back := load.Only(func(p Partition) bool { return isCounted(load, p) }); len(back.Partitions) > 0 {
			files[load.Origin()] = r.withFiles(files[load.Origin()], back.Partitions)
		}
	}
	for site, now := range files {
		t := r.withFiles(r.expiredAt(site), nil)
		maps.DeleteFunc(t.contents, func(day int64, _ uint32) bool { return now.files[day] > 0 })
		maps.Copy(t.files, now.files)
		maps.Copy(t.contents, now.contents)
		r = r.withTally(site, t)
	}
	return r, func(load Load) Load { return load.Only(func(p Partition) bool { return !isCounted(load, p) }) }
}

func (r Retention) isWithin(spans []span, partition string) bool {
	p, _ := r.By.Parse(partition)
	return slices.ContainsFunc(spans, func(s span) bool { return !p.Start.Before(s.From) && !p.End.After(s.To) })
}

// neverRead gives those of the partitions that a site's load skips whose rows the bounds in Expired may not cover. They do cover a day
// with just the files that have expired at the site, or are about to. A day that is too old to be counted must lie in the site's history.
func (r Retention) neverRead(site piece.Site, skipped []Partition, loads, expiring []Load) []Partition {
	r, uncounted := r.recounted(loads)
	expired, offered := r.expiredAt(site), r.withFiles(tally{}, skipped)
	oldest := slices.Min(slices.AppendSeq([]int64{math.MaxInt64}, maps.Keys(expired.files)))
	for _, load := range expiring {
		if load.Origin() == site {
			expired = r.withFiles(expired, uncounted(load).Partitions)
		}
	}
	return Except(skipped, func(p Partition) bool {
		day := r.dayNumber(p.Name)
		isTooOld := day < oldest && r.Began[site] != "" && r.dayNumber(r.Began[site]) <= day && r.isWithin(r.Gone, p.Name)
		return isTooOld || expired.has(offered, day) || r.isWithin(r.PassedOver, p.Name)
	})
}

// endsWith reports whether the newest of some old partitions is of the last day that a site has loaded. They are then the folder
// of a site that has been quiet since, and no backfill that its user should hear is in vain.
func endsWith(t Table, site piece.Site, old []Partition) bool {
	r := t.Retention
	r.By = t.DateColumns()
	had := slices.Collect(maps.Keys(r.DayFiles[site]))
	for _, load := range t.Loads {
		if load.Origin() == site && !load.IsAttached() {
			had = slices.AppendSeq(had, maps.Keys(r.withFiles(tally{}, load.Partitions).files))
		}
	}
	return len(had) > 0 && slices.Max(had) == slices.Max(slices.Collect(maps.Keys(r.withFiles(tally{}, old).files)))
}

// PartlyBack names the periods that had expired and have been loaded since, but not with all the rows that they had.
// It lists each under the sites that had begun by then, and have not sealed it.
func PartlyBack(t Table) map[piece.Site][]string {
	r := t.Retention
	if !r.SomeAreBack() {
		return nil
	}
	again, rows := r.rowsBack(t.Loads)
	short := r.periodsOf(r.withDays(nil, Except(again, func(p Partition) bool { return r.isWhole(rows, p) })))
	bySite := map[piece.Site][]string{}
	for site, first := range r.Began {
		began, _ := period.Parse(first)
		sealed := sealedBy(Declaration{}, nil, t.Seals, site) // by the date alone, whatever else the seals name
		bySite[site] = Except(short, func(name string) bool { p, _ := period.Parse(name); return !p.End.After(began.Start) || sealed(name) })
	}
	return bySite
}
