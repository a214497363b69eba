package lead

import (
	"slices"

	"braid/internal/order"
	"braid/internal/piece"
)

// A part's second site often sent some of the pieces that it was reduced from.
// Packing leaves out what those say, and unpacking makes the very same file
// again. It only saves bytes: if anything is amiss, the part goes as it is.

func (st *Stage) goPlain(group int) {
	st.plain[group], st.unreported[group] = true, true
}

func (p planner) planDelivery(steps order.Steps, part *Product, pieces []*Product) {
	if steps.Pack {
		part = p.packed(steps, part, pieces)
	}
	if part != nil {
		for _, to := range steps.PartTo {
			p.planSend(part, to, steps.Seq)
		}
	}
}

// packed returns the packed part, or wants it made.
func (p planner) packed(steps order.Steps, part *Product, pieces []*Product) *Product {
	label, recipe := p.output(Packed, steps.Group, 0), []piece.File{part.File}
	for _, cover := range steps.Bases {
		label.Cover |= cover
		if at := slices.IndexFunc(pieces, covering(cover)); at >= 0 {
			recipe = append(recipe, pieces[at].File)
		}
	}
	for _, packed := range p.held(Packed, steps.Group) {
		if packed.Label == label && packed.Recipe[0] == part.File {
			return packed
		}
	}
	if !p.stage.plain[steps.Group] {
		p.want(workKey{op: Pack, of: label.Of, index: label.Group, cover: label.Cover, run: label.Run, file: part.File.Hash}, recipe, func(t *Task) {
			t.Product, t.Outputs = part, []Label{label}
		})
	}
	return nil
}

func (p planner) planUnpack(group int, parts []*Product) {
	for _, packed := range p.held(Packed, group) {
		part, bases := packed.Recipe[0], packed.Recipe[1:]
		switch {
		case p.stage.plain[group], slices.ContainsFunc(parts, func(q *Product) bool { return q.File == part }):
		case slices.ContainsFunc(bases, func(f piece.File) bool { return p.catalog.files[f.Hash] == nil }):
			p.stage.goPlain(group)
		default:
			label := p.output(Part, group, 0)
			key := workKey{op: Unpack, of: label.Of, index: group, run: label.Run, file: packed.File.Hash}
			p.want(key, append([]piece.File{packed.File}, bases...), func(t *Task) {
				t.Product, t.Durable, t.Outputs = packed, true, []Label{label}
			})
		}
	}
}
