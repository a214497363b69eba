package attach

// This file counts the deliveries in which a partition's files came. One listing may find a whole day of a stream, so the listings do not show that.

import (
	"maps"
	"math"
	"slices"
	"time"

	"braid/internal/base/period"
)

const (
	// deliverySpan is longer than most batch jobs take from a partition's first file to its last. Each further such span counts as another delivery.
	deliverySpan = time.Hour
	// farthestZone is how far a site's date may be ahead of UTC's.
	farthestZone = 14 * time.Hour
)

// A writing says how a file came. If its commit is not known, the order is its time in milliseconds.
type writing struct{ commit, order int64 }

// deliveries has the writings of each partition's files.
type deliveries map[string][]writing

func (d deliveries) add(partition string, w writing) {
	if own := d[partition]; len(own) == 0 || own[len(own)-1] != w {
		d[partition] = append(own, w)
	}
}

// counts leaves out the files that came with those of a later date, or after them, as a nightly batch's stragglers do.
func (d deliveries) counts(now time.Time) map[string]int {
	byStart := map[time.Time][]string{}
	for partition := range d {
		if p, dated := period.Parse(partition); dated && p.Start.Sub(now) <= farthestZone {
			byStart[p.Start] = append(byStart[p.Start], partition)
		}
	}
	counts, passed, laterCommits := map[string]int{}, int64(math.MaxInt64), map[int64]bool{}
	for _, start := range slices.Backward(slices.SortedFunc(maps.Keys(byStart), time.Time.Compare)) {
		for _, partition := range byStart[start] {
			counts[partition] = countOf(slices.DeleteFunc(slices.Clone(d[partition]), func(w writing) bool { return w.order > passed || laterCommits[w.commit] }))
		}
		for _, partition := range byStart[start] {
			for _, w := range d[partition] {
				passed, laterCommits[w.commit] = min(passed, w.order), w.commit != 0
			}
		}
	}
	return counts
}

func countOf(writings []writing) int {
	commits := map[int64]bool{}
	var times []int64
	for _, w := range writings {
		if commits[w.commit] = true; w.commit == 0 {
			times = append(times, w.order)
		}
	}
	if len(times) == 0 {
		return len(commits)
	}
	return len(commits) + int((slices.Max(times)-slices.Min(times))/deliverySpan.Milliseconds())
}

// deliveriesOfFiles goes by the times of plain files. Those under a _SUCCESS file are one delivery, however long it took.
func deliveriesOfFiles(listed []file) map[string]int {
	d := deliveries{}
	for _, f := range listed {
		if f.markedIn == 0 {
			d.add(f.Partition, writing{order: time.Unix(0, f.Changed).UnixMilli()})
		}
	}
	return d.counts(time.Now())
}
