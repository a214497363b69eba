package attach

// This file counts the deliveries in which a partition's files came. One listing may find a whole day of a stream, so the listings do not show that.

import (
	"slices"
	"time"

	"braid/internal/decide/await"
)

// deliverySpan is longer than most batch jobs take from a partition's first file to its last. Each further such span counts as another delivery.
const deliverySpan = time.Hour

// deliveries has an entry for each partition.
type deliveries map[string]*written

type written struct {
	commits     []int64
	first, last time.Time // of the files whose commit is not known
}

func (d deliveries) of(partition string) *written {
	if d[partition] == nil {
		d[partition] = new(written)
	}
	return d[partition]
}

func (d deliveries) addCommit(partition string, commit int64) {
	if w := d.of(partition); len(w.commits) < await.ManyDeliveries && !slices.Contains(w.commits, commit) {
		w.commits = append(w.commits, commit)
	}
}

func (d deliveries) addTime(partition string, at time.Time) {
	w := d.of(partition)
	if w.first.IsZero() || at.Before(w.first) {
		w.first = at
	}
	if at.After(w.last) {
		w.last = at
	}
}

func (d deliveries) counts() map[string]int {
	counts := map[string]int{}
	for partition, w := range d {
		if counts[partition] = len(w.commits); !w.first.IsZero() {
			counts[partition] += 1 + int(w.last.Sub(w.first)/deliverySpan)
		}
	}
	return counts
}

// deliveriesOfFiles goes by the times of plain files. Those under a _SUCCESS file are one delivery, however long it took.
func deliveriesOfFiles(listed []file) map[string]int {
	d := deliveries{}
	for _, f := range listed {
		if f.markedIn == 0 {
			d.addTime(f.Partition, time.Unix(0, f.Changed))
		}
	}
	return d.counts()
}
