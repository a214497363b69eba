package lead

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// Most of a rollup's bytes may be minimums and maximums, of which only one site's counts for each key. So a piece
// may cross a link in three steps (kernel/outline.go). Outlines go up the route, merging where pieces would. The reducer judges
// those that it gets, and each relay judges its own once it has its verdict. Then deliveries go up the route, and
// each receiver rebuilds a Pruned piece. It only saves bytes: if a task fails, the driver has the pieces sent as they are.
//
// # Why rules 2 and 4 still hold
//
// A Pruned piece has every row of its cover, once, as a Piece does. It lacks only values that are beaten by another
// row of the same key, in some share. Such a row is in the final reduce, by whatever route, provided that the layout
// still names the run that it came from. So every file here bears the run of all shares, as a Part does, and counts
// no longer if any share's run is replaced. What is merged from a Pruned piece is Pruned too (verifyMerge).
//
// A judge may read any files of the group, even two with one cover. It counts nothing, and only needs what they say to be true.

// pieces lists all of a group's that can be merged or sent. Those that are coded for a link come first.
func (p planner) pieces(group int) []*Product {
	all := append(slices.Clip(p.held(Piece, group)), p.held(Pruned, group)...)
	if slices.ContainsFunc(all, (*Product).stays) {
		return slices.SortedStableFunc(slices.Values(all), func(a, b *Product) int { return cmp.Compare(a.Tight, b.Tight) })
	}
	return all
}

// stays reports whether a piece is coded too loosely to cross a link as it is.
func (p *Product) stays() bool { return p.Tight > 0 }

// An asking is what the site holds of one group while pieces are sent by outlines.
type asking struct {
	planner
	possible                               bool // or else pieces go as they are, whatever the steps say
	steps                                  order.Steps
	pieces, outlines, verdicts, deliveries []*Product
}

func (p planner) asking(steps order.Steps, pieces []*Product) asking {
	b := asking{planner: p, steps: steps, pieces: pieces}
	st, g := p.stage, steps.Group
	// A driver that took over plans with newer guesses than the feed has, and may ask where the site cannot answer.
	if len(st.feed.Stage.Extremes) == 0 && len(steps.Askers) > 0 && !st.plain[g] {
		st.goPlain(g)
	}
	if b.possible = len(st.feed.Stage.Extremes) > 0 && st.layout.Open == 0 && !st.plain[g]; b.possible {
		b.outlines, b.verdicts, b.deliveries = p.held(Outline, g), p.held(Verdict, g), p.held(Delivery, g)
	}
	return b
}

func withCover(products []*Product, cover piece.Cover) []*Product {
	return without(products, func(q *Product) bool { return q.Label.Cover != cover })
}

// verdictsOf is seldom more than one: an outline may be judged again after a loss, or at a new reducer.
func (b asking) verdictsOf(outline *Product) []*Product {
	return without(withCover(b.verdicts, outline.Label.Cover), func(q *Product) bool { return q.Recipe[0] != outline.File })
}

func (b asking) want(op Op, reads []*Product, outputs ...Label) {
	key := workKey{op: op, of: outputs[0].Of, index: outputs[0].Group, cover: outputs[0].Cover, run: outputs[0].Run}
	if op != MakeOutline { // any outline for a cover will do, but the other tasks answer certain files
		name := piece.Name(filesOf(reads))
		copy(key.file[:], name[:])
	}
	b.wantMerged(key, reads, func(t *Task) { t.Outputs = outputs })
}

// planSending sends a piece by outline and delivery. Both stay wanted until the driver has heard that
// the piece is there, so whatever the receiver loses meanwhile is sent again.
func (b asking) planSending(send order.Send) {
	g, outlines := b.steps.Group, withCover(b.outlines, send.Cover)
	if tiles, ok := tile(slices.Concat(b.pieces, b.outlines), send.Cover); ok && len(outlines) == 0 && len(tiles) > 0 {
		b.want(MakeOutline, tiles, b.output(Outline, g, send.Cover))
	}
	tiles, complete := tile(b.pieces, send.Cover)
	// A relay's outline, and so its verdict, may be the very file that it got for fewer shares. Only the cover tells their deliveries apart.
	deliveries := withCover(b.deliveries, send.Cover)
	for _, outline := range outlines {
		b.planSend(outline, send.To, b.steps.Seq)
		for _, verdict := range b.verdictsOf(outline) {
			if at := slices.IndexFunc(deliveries, func(q *Product) bool { return q.Recipe[1] == verdict.File }); at >= 0 {
				b.planSend(deliveries[at], send.To, b.steps.Seq)
			} else if complete {
				b.want(Deliver, append([]*Product{outline, verdict}, tiles...), b.output(Delivery, g, send.Cover))
			}
		}
	}
}

// planVerdicts answers the sites that have sent outlines here.
func (b asking) planVerdicts() {
	var unjudged []*Product
	var verdicts []Label
	for _, asker := range b.steps.Askers {
		// A relay that passes an outline on as it is passes its verdict back.
		passesOn := slices.ContainsFunc(b.steps.Sends, func(s order.Send) bool { return s.Ask && s.Cover == asker.Cover })
		for _, outline := range withCover(b.outlines, asker.Cover) {
			for _, verdict := range b.verdictsOf(outline) {
				b.planSend(verdict, asker.From, b.steps.Seq)
			}
			if len(b.verdictsOf(outline)) == 0 && !passesOn {
				unjudged, verdicts = append(unjudged, outline), append(verdicts, b.output(Verdict, b.steps.Group, asker.Cover))
			}
		}
	}
	if len(unjudged) == 0 {
		return
	}
	if rivals, ok := b.rivals(unjudged); ok {
		b.want(Judge, append(unjudged, rivals...), verdicts...)
	}
}

// rivals lists what else outlines are to be judged against. It fails until all is here that ever will be: at the
// reducer something of every share, and at a relay the verdict for its own outline.
func (b asking) rivals(unjudged []*Product) (rivals []*Product, ok bool) {
	var merged piece.Cover
	for _, send := range b.steps.Sends {
		if !send.Ask || !slices.ContainsFunc(unjudged, func(q *Product) bool { return send.Cover.Contains(q.Label.Cover) }) {
			continue
		}
		at := slices.IndexFunc(b.outlines, func(q *Product) bool { return q.Label.Cover == send.Cover && len(b.verdictsOf(q)) > 0 })
		if at < 0 {
			return nil, false
		}
		rivals, merged = append(rivals, b.outlines[at], b.verdictsOf(b.outlines[at])[0]), merged|send.Cover
	}
	if merged != 0 && !b.steps.Reduce {
		return rivals, true // its own outline tells of its own piece too
	}
	tiles, ok := tile(slices.Concat(b.pieces, b.outlines), b.stage.layout.Whole())
	return append(rivals, without(tiles, func(q *Product) bool { return slices.Contains(unjudged, q) })...), ok || !b.steps.Reduce
}

// planRebuilds reports whether any is wanted. A sender rebuilds its own delivery too if it is to
// unpack the part, which will have been packed against the very file that the reducer rebuilt.
func (b asking) planRebuilds() (wanted bool) {
	for _, delivery := range b.deliveries {
		cover := delivery.Label.Cover
		asked := b.steps.Unpack || slices.ContainsFunc(b.steps.Askers, func(asker order.Asker) bool { return asker.Cover == cover })
		if !asked || slices.ContainsFunc(b.pieces, func(q *Product) bool { return q.Label.Kind == Pruned && q.Label.Cover == cover }) {
			continue
		}
		for _, outline := range withCover(b.outlines, cover) {
			for _, verdict := range b.verdictsOf(outline) {
				if reads := []*Product{delivery, outline, verdict}; slices.Equal(delivery.Recipe, filesOf(reads[1:])) {
					b.want(Rebuild, reads, b.output(Pruned, b.steps.Group, cover))
					wanted = true
				}
			}
		}
	}
	return wanted
}

// verifyAsking is verify for the tasks of this file.
func (st *Stage) verifyAsking(t *Task, reads []*Product) error {
	if !hasInputs(t, filesOf(reads)) {
		return errors.New("its inputs are not the files whose labels it goes by")
	}
	labels := slices.Clone(t.Outputs)
	for _, p := range reads {
		labels = append(labels, p.Label)
	}
	out := labels[0]
	for _, l := range labels {
		if l.Attempt != t.Owner || l.Group != out.Group || !st.accepts(l) {
			return fmt.Errorf("it has %+v beside %+v, under layout %v", l, out, st.layout.ID)
		}
	}
	is := func(l Label, kind Kind) bool { return l.Kind == kind && l.Cover == out.Cover }
	answered := func(outline, verdict *Product) bool {
		return is(outline.Label, Outline) && is(verdict.Label, Verdict) && verdict.Recipe[0] == outline.File
	}
	var sound bool
	switch t.Op {
	case MakeOutline:
		sound = out.Kind == Outline && tiles(reads, out.Cover, Piece, Pruned, Outline)
	case Judge:
		sound = slices.EqualFunc(t.Outputs, reads[:len(t.Outputs)], func(verdict Label, outline *Product) bool {
			return verdict.Kind == Verdict && outline.Label.Kind == Outline && verdict.Cover == outline.Label.Cover
		}) && !slices.ContainsFunc(reads, func(p *Product) bool { return !slices.Contains([]Kind{Piece, Pruned, Outline, Verdict}, p.Label.Kind) })
	case Deliver:
		sound = out.Kind == Delivery && answered(reads[0], reads[1]) && tiles(reads[2:], out.Cover, Piece, Pruned)
	case Rebuild:
		sound = out.Kind == Pruned && is(reads[0].Label, Delivery) && answered(reads[1], reads[2]) && slices.Equal(reads[0].Recipe, filesOf(reads[1:]))
	}
	if !sound {
		return fmt.Errorf("it makes %+v of %+v", t.Outputs, labels[len(t.Outputs):])
	}
	return nil
}

// tiles reports whether the products are of these kinds, and have each share of the cover once.
func tiles(products []*Product, cover piece.Cover, kinds ...Kind) bool {
	for _, p := range products {
		if !slices.Contains(kinds, p.Label.Kind) || !cover.Contains(p.Label.Cover) {
			return false
		}
		cover &^= p.Label.Cover
	}
	return cover == 0
}

// RecipeOf is what the task's i'th output is to name as its Recipe.
func (t Task) RecipeOf(i int) (recipe []piece.File) {
	var inputs []Input
	switch t.Op {
	case Pack:
		inputs, _ = Apart(t.Sliced, t.Inputs)
	case Judge:
		inputs = t.Inputs[i : i+1]
	case Deliver:
		inputs = t.Inputs[:2]
	}
	for _, in := range inputs {
		recipe = append(recipe, in.File)
	}
	return recipe
}
