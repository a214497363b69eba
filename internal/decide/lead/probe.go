package lead

import (
	"math"
	"slices"

	"braid/internal/decide/sample"
)

// A hot key may make the planner drop a stage, and all that was mapped for it. So
// a few batches of each side, the probes, are mapped before the others, and the
// driver is given a glimpse of the share by them.

// pickProbes takes them from all over each side, since logs lie in order of time.
func (st *Stage) pickProbes() {
	for s := range st.feed.Stage.Sides {
		batches := st.batchesOf(s)
		n := min(len(batches), max(2, int(math.Sqrt(float64(len(batches))))))
		for i := range n {
			batches[(2*i+1)*len(batches)/(2*n)].probe = true
		}
	}
}

func (st *Stage) batchesOf(side int) []*batch {
	return slices.DeleteFunc(slices.Clone(st.batches), func(b *batch) bool { return b.side != side })
}

// glimpse is taken once the probes are mapped. It is nil if they are no guide to the rest.
func (st *Stage) glimpse() (share sample.Share, taken bool) {
	if st.feed.Stage.Hashed {
		return nil, true // its keys must not leave the site
	}
	if len(slices.Concat(st.own...)) > 0 {
		return nil, true // a batch of slices has a narrow range of keys, so any of those would look hot
	}
	if slices.ContainsFunc(st.batches, func(b *batch) bool { return b.probe && b.output == nil }) {
		return nil, false
	}
	for s, side := range st.feed.Stage.Sides {
		all := st.batchesOf(s)
		probes := slices.DeleteFunc(slices.Clone(all), func(b *batch) bool { return !b.probe })
		seen, ok := sample.Glimpse(sampled(probes), len(all), side.Combine != "")
		if !ok {
			return nil, true
		}
		share = append(share, seen)
	}
	return share, true
}
