package route

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/job/rules"
	"braid/internal/decide/sample"
)

// Cut proposes groups for a stage that is fed, as soon as enough is known of its keys. If the stage
// was cut with some shares open, it proposes to name each one's run when its map ends.
func (r *Router) Cut(s *rules.Stage) (cut rules.Cut, ok bool) {
	st, open := r.notes(s), Unsampled(s)
	r.turnTo(s)
	defer r.turnTo(nil)
	if !st.IsCut() {
		if cut, ok = st.short.begin(&r.cluster, st); ok {
			return cut, true
		}
	}
	switch {
	case st.short.ahead > 0 && st.short.giveUp(r, st):
		return rules.Cut{Abandon: true}, true
	case st.short.ahead > 0: // its runs are named all at once
	case !st.IsCut() && (open == 0 || r.ripe(st, open)):
		return r.cut(st, open), true
	case st.IsCut() && open != st.Open():
		return r.name(st, open), true
	}
	return cut, false
}

// Unsampled is the open shares that lack a whole map or its sample.
func Unsampled(st *rules.Stage) piece.Cover { return st.Open() & (st.Unmapped() | lackSample(st)) }

func lackSample(st *rules.Stage) (shares piece.Cover) {
	for i, sh := range st.Shares() {
		if sh.Sample == nil {
			shares |= piece.Share(i)
		}
	}
	return shares
}

// Samples has the best that is known of each share. One that is unsampled, or whose sample only
// an earlier driver had, is taken to be like the largest of the others.
func Samples(st *rules.Stage) []sample.Share {
	shares, unknown := st.Shares(), Unsampled(st)|lackSample(st)
	samples, largest := make([]sample.Share, len(shares)), 0
	for i := range (st.Whole() &^ unknown).Shares() {
		if samples[i] = shares[i].Sample; samples[largest] == nil || samples[i].Bytes() > samples[largest].Bytes() {
			largest = i
		}
	}
	for i := range unknown.Shares() {
		samples[i] = samples[largest]
		if batches := shares[i].Batches; batches > 0 {
			samples[i] = samples[largest].Times(float64(batches) / float64(max(shares[largest].Batches, 1)))
		}
	}
	return samples
}

// cut makes the stage's first layout, in which some shares may be open.
func (r *Router) cut(st *stage, open piece.Cover) rules.Cut {
	samples := Samples(st.Stage)
	r.Homing.choose(st, samples)
	cut := rules.Cut{Open: open, Bounds: r.bounds(st, samples), Overlaps: sample.Overlaps(st.Spec(), samples)}
	r.Homing.regrid(cut.Bounds)
	st.proposed = sample.Held(samples, cut.Bounds)
	for i, sh := range st.Shares() {
		guide, batches := column(st.proposed, i), sh.Batches
		if open.Contains(piece.Share(i)) {
			// Its sample is another site's, and its own keys may crowd into any range. So its bands
			// go by all shares' bytes, and are not made as large as its many batches would call for.
			guide, batches = totals(st.proposed), batches/finerIfOpen
		}
		if r.finer() > 1 {
			guide = make([]int64, len(guide)) // a sample that put all of a share into one group would keep it in one band
		}
		cut.Bands = append(cut.Bands, bands(samples[i].Mapped(), batches, r.bulletin(sh.Site).Slots, r.finer(), guide))
	}
	return cut
}

// column is one share's bytes of each group.
func column(held [][]int64, share int) (sizes []int64) {
	for _, group := range held {
		sizes = append(sizes, group[share])
	}
	return sizes
}

// totals is all shares' bytes of each group.
func totals(held [][]int64) []int64 {
	sums := make([]int64, len(held))
	for g, group := range held {
		for _, h := range group {
			sums[g] += h
		}
	}
	return sums
}

// name closes the shares that have been mapped since, unless their samples show that some group is
// far larger than any would be if the stage were cut now. Then all that was done under the layout
// is given up. A driver that has taken over may lack the samples to judge that by.
func (r *Router) name(st *stage, open piece.Cover) rules.Cut {
	samples := Samples(st.Stage)
	held := sample.Held(samples, st.Bounds())
	if open.Contains(lackSample(st.Stage)) {
		usual := slices.Max(totals(sample.Held(samples, r.bounds(st, samples))))
		if slices.Max(totals(held)) > beyondChance*max(sample.Smallest, usual) {
			return rules.Cut{Abandon: true}
		}
	}
	overlaps := sample.Overlaps(st.Spec(), samples)
	st.sizes.revise(overlaps, st.groups, held)
	return rules.Cut{Open: open, Overlaps: overlaps}
}
