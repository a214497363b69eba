package lead

import (
	"maps"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// This file is the half of rule 6 that comes before an owner's end: scratch may go at any time, and nothing else may.
//
// A job gives up its own scratch files once they have served: a group's pieces when the driver says that it
// is spent, and the last stage's mapped rows when all are. The scheduler may evict all of them. To the rest of the
// lead that is a loss like any other, so whatever turns out to be needed after all is made again.
// No promise rests on scratch, since a power cut may lose it too.

// discard is the only place where a live owner's file is deleted. It asks only the nodes that hold it
// unsynced, and returns them. One may have synced its copy since it last spoke, and a second lead may
// be about to confirm that copy. So the node looks again, and keeps it if so (store.Discard).
func (c *catalog) discard(owner piece.Owner, hash piece.Hash) (nodes []*Node) {
	for _, h := range c.files[hash] {
		if h.owner == owner && !h.durable {
			h.node.directive.Discard = append(h.node.directive.Discard, Hold{Owner: owner, File: piece.File{Hash: hash, Size: h.size}})
			nodes = append(nodes, h.node)
		}
	}
	return nodes
}

// discardSpent looks at the groups that have changed.
func (p planner) discardSpent(groups []int) {
	st, some := p.stage, false
	for _, g := range groups {
		if !st.spent(g) {
			continue
		}
		for kind := Outline; kind <= Pruned && len(st.feed.Stage.Extremes) > 0; kind++ {
			p.discard(p.label(kind, g), nil)
		}
		if !st.feed.Publish {
			// Such a part is on one node only. The site's own piece and mapped rows make it cheap to replace.
			p.discard(p.label(Piece, g), func(q *Product) bool { return st.share >= 0 && piece.Share(st.share).Contains(q.Label.Cover) })
		} else {
			p.discard(p.label(Piece, g), nil)
			p.discard(p.label(Packed, g), nil)
			some = true
		}
	}
	if some && len(st.steps) == 0 && !slices.ContainsFunc(st.standing, func(s order.Standing) bool { return s != order.Spent }) {
		for i := range st.batches {
			p.discard(p.mappedLabel(i), nil)
		}
	}
}

func (st *Stage) spent(group int) bool {
	_, stepping := st.steps[group]
	return st.standing[group] == order.Spent && !stepping
}

// discard has nodes delete the files with a label, but for those that keep accepts.
// A file that means something else too, as an empty one soon will, stays to the end.
func (p planner) discard(place Label, keep func(*Product) bool) {
	known := p.catalog.labels[place.Attempt]
	for _, q := range known.byPlace[place] { // forget leaves this slice alone
		hash := q.File.Hash
		kept := keep != nil && slices.ContainsFunc(known.byPlace[place], func(o *Product) bool { return o.File == q.File && keep(o) })
		if kept || q.Rows == 0 || len(known.byFile[hash]) == 0 || slices.ContainsFunc(known.byFile[hash], func(o Label) bool { return o != place }) {
			continue
		}
		p.catalog.discard(place.Attempt, hash)
		if place.Kind != Mapped {
			known.forget(place, hash)
		}
	}
}

// discardScratch has nodes delete all of an owner's unsynced files.
func (l *Lead) discardScratch(owner piece.Owner) {
	for _, hash := range slices.SortedFunc(maps.Keys(l.catalog.owners[owner]), compareHashes) {
		for _, n := range l.catalog.discard(owner, hash) {
			n.fullUntil = min(n.fullUntil, l.now+fullAfterDiscard)
		}
	}
}

// Surviving deletes the labels that go with the discarded files. That of a Mapped
// file stays, for a new lead to learn the share's run from.
func Surviving(products []Product, discarded []Hold) []Product {
	gone := make(map[Hold]bool, len(discarded))
	for _, h := range discarded {
		gone[h] = true
	}
	return slices.DeleteFunc(products, func(p Product) bool {
		return p.Label.Kind != Mapped && gone[Hold{Owner: p.Label.Attempt, File: p.File}]
	})
}
