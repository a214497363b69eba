package job

import (
	"cmp"
	"math/bits"
	"slices"
	"time"

	"braid/internal/order"
	"braid/internal/piece"
)

// This file is the job among others. Its rank orders its tasks and parcels at every
// site, and drivers tell each other their loads so as not to choose the same links.

// usualBatch is how long a batch is taken to need a slot for, until some of its stage have been timed.
const usualBatch = 70 * time.Millisecond

// A capacity is how fast the whole cluster works.
type capacity struct {
	slots float64
	// exchange is the bytes a second that links can carry and slots can reduce, whichever is less.
	exchange float64
}

// capacity goes by the usual link, which changes seldom, so that ranks do not swing with every measurement.
func (a *Atlas) capacity() (c capacity) {
	for _, s := range a.sites {
		c.slots += float64(s.Slots)
	}
	c.slots = max(c.slots, 1)
	c.exchange = c.slots * slotRate
	if n := float64(len(a.sites)); n > 1 {
		c.exchange = min(c.exchange, n*(n-1)*cmp.Or(float64(a.UsualRate()), guessedRate))
	}
	return c
}

// LooksSmall reports whether a plan's guesses make it a job that is over in a moment on this cluster.
func (a *Atlas) LooksSmall(stages []piece.Stage) bool {
	var bytes float64 // a wild guess must not overflow
	for _, stage := range stages {
		bytes += float64(stage.Bytes)
	}
	return piece.WorkOf(bytes/a.capacity().exchange) <= piece.SmallWork
}

// rerank sets the job's rank by the work that is left of the stages under way: the seconds
// that it would take the whole cluster. Later stages do not count, or a moment's work that they
// all wait for would queue as if it were long. It gains on smaller jobs as it waits.
func (d *Driver) rerank() {
	const (
		// All jobs below so many seconds are alike, and go in their order.
		least = 1.0 / 32
		// A plan's guess may be far too large, so it never puts a job before one that is known to be large.
		mostGuessed = 0.5
	)
	cluster := d.Atlas.capacity()
	var bytes, slotSeconds, guessed float64
	d.rank = d.Rank
	d.rank.Stalled = d.stalled
	for _, st := range d.stages {
		if st.feed == nil {
			continue
		}
		if st.layout != nil {
			bytes += float64(st.sizes.total / int64(len(st.groups)) * int64(len(st.groups)-st.done))
			continue
		}
		for _, sh := range st.shares {
			bytes += float64(sh.Bytes / int64(max(sh.Mapped, 1)) * int64(sh.Batches))
			slotSeconds += cmp.Or(sh.Took, usualBatch).Seconds() * float64(sh.Batches-sh.Mapped)
		}
		if !slices.ContainsFunc(st.shares, func(sh *share) bool { return sh.Batches > 0 }) {
			guessed += float64(st.spec.Bytes)
		}
	}
	seconds := least + bytes/cluster.exchange + slotSeconds/cluster.slots + min(guessed/cluster.exchange, mostGuessed)
	d.rank.Work = piece.WorkOf(seconds) - bits.Len64(uint64((d.now-d.began)/(2*time.Minute)))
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
	near.Work += 3 // eight times the work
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
