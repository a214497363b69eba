package lead

import (
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// A groupPlan is what planSteps last gave for a group.
type groupPlan struct {
	needs    []need
	lacksOwn bool
}

// planGroup is planSteps, but plans afresh only if the group has changed. Hundreds
// are under way at a large site, and each piece of news is about one.
func (p planner) planGroup(steps order.Steps) (lacksOwn bool) {
	st, a := p.stage, p.attempt
	last, known := st.plans[steps.Group]
	if known && !st.unreported[steps.Group] && !st.unreportedAll && len(st.feed.Stage.Wholes) == 0 {
		a.needs = append(a.needs, last.needs...)
		return last.lacksOwn
	}
	from := len(a.needs)
	lacksOwn = p.planSteps(steps)
	st.plans[steps.Group] = groupPlan{slices.Clone(a.needs[from:]), lacksOwn}
	return lacksOwn
}

// planSteps reports whether a step is waiting for the site's own piece.
func (p planner) planSteps(steps order.Steps) (lacksOwn bool) {
	st := p.stage
	pieces := p.pieces(steps.Group)
	asking := p.asking(steps, pieces)
	gather := func(cover piece.Cover) ([]*Product, bool) {
		tiles, ok := tile(pieces, cover)
		if !ok && st.share >= 0 {
			own := piece.Share(st.share)
			lacksOwn = lacksOwn || cover.Contains(own) && !slices.ContainsFunc(pieces, covering(own))
		}
		return tiles, ok
	}
	for _, send := range steps.Sends {
		if tiles, _ := gather(send.Cover); send.Ask && asking.possible {
			asking.planSending(send)
		} else if len(tiles) == 1 && !tiles[0].stays() {
			p.planSend(tiles[0], send.To, steps.Seq)
		} else if len(tiles) > 0 {
			p.planMerge(steps.Group, send.Cover, tiles)
		}
	}
	asking.planVerdicts()
	rebuilding := asking.planRebuilds()
	parts := p.held(Part, steps.Group)
	if steps.Reduce && len(parts) == 0 {
		if tiles, ok := gather(st.layout.Whole()); ok && p.hasWholes(st.feed.Stage.Wholes) {
			p.planReduce(steps.Group, tiles)
		}
	}
	if at := slices.IndexFunc(parts, func(q *Product) bool { return steps.Part == nil || q.File.Hash == *steps.Part }); at >= 0 {
		p.planDelivery(steps, parts[at], pieces)
	}
	if steps.PassTo != "" {
		for _, packed := range p.held(Packed, steps.Group) {
			p.planSend(packed, steps.PassTo, steps.Seq)
		}
	}
	if steps.Unpack && !rebuilding {
		p.planUnpack(steps.Group, parts)
	}
	return lacksOwn
}

func covering(cover piece.Cover) func(*Product) bool {
	return func(q *Product) bool { return q.Label.Cover == cover }
}

// tile picks as few pieces as it readily can that add up to exactly the cover.
// They come in the order of their shares, so that a rerun adds floats alike.
func tile(pieces []*Product, cover piece.Cover) ([]*Product, bool) {
	pieces = slices.Clone(pieces)
	slices.SortStableFunc(pieces, func(a, b *Product) int { return b.Label.Cover.Len() - a.Label.Cover.Len() })
	covers := make([]piece.Cover, len(pieces))
	for i, p := range pieces {
		covers[i] = p.Label.Cover
	}
	picked, ok := cover.Tile(covers)
	var tiles []*Product
	for _, i := range slices.Backward(picked) {
		tiles = append(tiles, pieces[i])
	}
	return tiles, ok
}

func (p planner) planMerge(group int, cover piece.Cover, tiles []*Product) {
	label := p.output(Piece, group, cover)
	if slices.ContainsFunc(tiles, func(q *Product) bool { return q.Label.Kind == Pruned }) {
		label = p.output(Pruned, group, cover)
	}
	p.wantMerged(workKey{op: Combine, of: label.Of, index: label.Group, cover: cover, run: label.Run}, tiles, func(t *Task) {
		t.Outputs = []Label{label}
	})
}

func (p planner) planReduce(group int, tiles []*Product) {
	st, label := p.stage, p.output(Part, group, 0)
	p.wantMerged(workKey{op: Reduce, of: st.layout.ID, index: group, run: label.Run}, tiles, func(t *Task) {
		t.Wholes, t.Durable = p.wholes(st.feed.Stage.Wholes), st.feed.Publish
		t.Outputs = []Label{label}
	})
}

// mayGo is the last check of residency. Every file that a job sends to another site passes it, whatever a driver has ordered.
func mayGo(stage *piece.Stage, kind Kind, to piece.Site) bool {
	if kind == Part {
		return stage.PartRegion.Allows(to)
	}
	return stage.Region.Allows(to)
}

func (p planner) planSend(product *Product, to piece.Site, seq int64) {
	label := product.Label
	if !mayGo(p.stage.feed.Stage, label.Kind, to) {
		return
	}
	key := workKey{op: Send, of: label.Of, index: label.Group, cover: label.Cover, run: label.Run, file: product.File.Hash, to: to}
	p.want(key, []piece.File{product.File}, func(t *Task) {
		t.Product, t.To, t.Seq = product, to, seq
		t.Durable = label.Kind == Part && p.stage.feed.Publish
	})
}
