package route

import (
	"cmp"
	"math/bits"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/job/atlas"
	"braid/internal/decide/job/rules"
)

// This file is the job among others. Its rank orders its tasks and parcels at every site.

// A capacity is how fast the whole cluster works.
type capacity struct {
	slots float64
	// exchange is the bytes a second that links can carry and slots can reduce, whichever is less.
	exchange float64
}

// capacityOf goes by the usual link, which changes seldom, so that ranks do not swing with every measurement.
func capacityOf(a *atlas.Atlas) (c capacity) {
	sites := a.Sites()
	for _, name := range sites {
		c.slots += float64(a.Bulletin(name).Slots)
	}
	c.slots = max(c.slots, 1)
	c.exchange = c.slots * slotRate
	if n := float64(len(sites)); n > 1 {
		c.exchange = min(c.exchange, n*(n-1)*cmp.Or(float64(a.UsualRate()), guessedRate))
	}
	return c
}

// LinksBind reports whether the cluster's links are scarcer than its processors. Only then can sending ahead save time.
// The slowest site's links end an exchange, which so gets about a third of what all links could carry. A slot maps and reduces at
// about a third of slotRate, and the two cancel.
func LinksBind(a *atlas.Atlas) bool {
	c := capacityOf(a)
	if a.HasSpareLinks() {
		c.exchange *= unfilledRate
	}
	return c.exchange < c.slots*slotRate
}

// LooksSmall reports whether a plan's guesses make it a job that is over in a moment on this cluster.
func LooksSmall(a *atlas.Atlas, stages []piece.Stage) bool {
	var bytes float64 // a wild guess must not overflow
	for _, stage := range stages {
		bytes += float64(stage.Bytes)
	}
	return piece.WorkOf(bytes/capacityOf(a).exchange) <= piece.SmallWork
}

// Rerank returns the job's rank by the work that is left of the stages under way: the seconds
// that it would take the whole cluster. Later stages do not count, or a moment's work that they
// all wait for would queue as if it were long. It gains on smaller jobs as it waits.
func (r *Router) Rerank(base piece.Rank) piece.Rank {
	r.sync()
	cluster := capacityOf(r.config.Atlas)
	var bytes, slotSeconds, guessed float64
	if r.rank = base; r.config.Family != nil {
		// Slices go in the order in which they began. New ones come all day, so the largest, which saves most, would never get its turn.
		r.rank.Work = piece.LongWork
		return r.rank
	}
	for _, st := range r.stages {
		if !st.IsFed() {
			continue
		}
		if done, all := st.Progress(); all > 0 && st.short.ahead == 0 {
			left := float64(st.sizes.total / int64(all) * int64(all-done))
			// Where most keys are at home, little crosses. Ranked by all its bytes, such a stage would
			// wait on the links behind the largest job, and the stages after it would then lengthen the night.
			// An output must cross whole, unless slices have most of it at both sites.
			if !st.IsOutput() || st.ReadsSlices() {
				left = max(left*st.sizes.away, left/slotRate/cluster.slots*cluster.exchange)
			}
			bytes += left
			continue
		}
		for _, sh := range st.Shares() {
			bytes += float64(sh.Bytes / int64(max(sh.Mapped, 1)) * int64(sh.Batches))
			slotSeconds += cmp.Or(sh.Took, usualBatch).Seconds() * float64(sh.Batches-sh.Mapped)
		}
		// Until a batch has been mapped, only the plan's guess tells a large exchange from the small jobs that it would queue behind.
		if !slices.ContainsFunc(st.Shares(), func(sh rules.Share) bool { return sh.Mapped > 0 }) {
			guessed += float64(st.Spec().Bytes)
		}
	}
	seconds := leastWork + bytes/cluster.exchange + slotSeconds/cluster.slots + min(guessed/cluster.exchange, mostGuessed)
	r.rank.Work = piece.WorkOf(seconds) - bits.Len64(uint64((r.view.Now()-r.began)/ageStep))
	// Groups that go by outlines take tens of seconds on their way, so the links run dry for that long at the end of
	// such a stage. If it goes before the jobs that are not far smaller, those fill the links meanwhile.
	if slices.ContainsFunc(r.stages, r.meansToAsk) {
		r.rank.HeadStart = max(0, min(headStart, r.rank.Work-piece.WorkOf(leastAheadOf)))
	}
	return r.rank
}
