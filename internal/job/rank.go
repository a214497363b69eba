package job

import (
	"math/bits"
	"time"

	"braid/internal/order"
)

// This file is the job among others. Its rank orders its tasks and parcels at every
// site, and drivers tell each other their loads so as not to choose the same links.

// rerank sets the job's rank by the work that is left of the stages under way, counted
// in bytes to exchange. Later ones do not count, or a moment's work that they all
// wait for would queue as if it were long. It gains on smaller jobs as it waits.
func (d *Driver) rerank() {
	const (
		// Mapping a batch takes about as long as so many bytes take to exchange.
		batchWork = 128 << 10
		// A plan's guess may be far too large, so it never puts a job before one that is known to be large.
		guessedWork = 32 << 20
	)
	left := int64(2 << 20) // all jobs below this are alike, and go in their order
	var guessed int64
	d.rank = d.Rank
	for _, st := range d.stages {
		if st.feed == nil {
			d.rank.Later += count(st.needed)
			continue
		}
		if st.layout != nil {
			left += st.sizes.total / int64(len(st.groups)) * int64(len(st.groups)-st.done)
			continue
		}
		var seen int64
		for _, sh := range st.shares {
			seen += sh.Bytes/int64(max(sh.Mapped, 1))*int64(sh.Batches) + batchWork*int64(sh.Batches-sh.Mapped)
		}
		if left += seen; seen == 0 {
			guessed = min(guessed+st.spec.Bytes, guessedWork)
		}
	}
	left += guessed
	d.rank.Work = bits.Len64(uint64(left)) - bits.Len64(uint64((d.now-d.began)/(2*time.Minute)))
}

// Load returns the traffic that the attempt still plans, if it is enough for
// other drivers to reckon with.
func (d *Driver) Load() (order.Load, bool) {
	const enough = 4 << 20
	load := order.Load{Attempt: d.Attempt, Rank: d.rank, KiB: newMatrix(len(d.sites))}
	var total int64
	for i, s := range d.sites {
		load.Sites = append(load.Sites, s.name)
		for j := range d.sites {
			size := d.unsent(i, j)
			load.KiB[i][j] = size >> 10
			total += size
		}
	}
	return load, total > enough
}

// unsent is the bytes that the job has committed to a link, or plans for it.
func (d *Driver) unsent(from, to int) int64 {
	size := d.owed[from][to]
	for _, st := range d.stages {
		size += st.matching.plannedFor(from, to)
	}
	return size
}

// addBacklog counts the jobs that go before this one, and those of about its
// size: they share the links for most of its life, so they should be placed as
// one. Far larger jobs only get what it leaves.
func (d *Driver) addBacklog(n *network, loads []order.Load) {
	near := d.rank
	near.Work += 3 // eight times the bytes
	for _, load := range loads {
		if load.Attempt == d.Attempt || load.Rank.Compare(near) > 0 {
			continue
		}
		for a, row := range load.KiB {
			for b, kib := range row {
				if i, j := d.number(load.Sites[a]), d.number(load.Sites[b]); kib > 0 && i >= 0 && j >= 0 {
					n.links[i][j].Backlog += kib << 10
				}
			}
		}
	}
}
