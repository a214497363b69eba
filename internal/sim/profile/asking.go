package profile

import (
	"braid/internal/base/piece"
	"braid/internal/decide/lead"
)

// This file sizes the files by which a piece is sent without the minimums and maximums that lose.
// Each site that has a key is taken to be as likely as any other to have its winning value.

// The bytes that an outline and a verdict take for each such value. The first includes the losers that are too close to call.
const outlineBytes, verdictBytes = 0.55, 0.15

// ask gives what one of those tasks writes. A piece that is rebuilt at two sites is the same file at both.
func (st *Stage) ask(t *lead.Task) []lead.Product {
	products := make([]lead.Product, len(t.Outputs))
	for i, label := range t.Outputs {
		c := contentOf(t.Inputs[i].File) // the outline that is answered, or the delivery
		if t.Op == lead.MakeOutline {
			c = gathered(t)
		}
		c.id = mix(gathered(t).id, uint64(label.Kind), uint64(i))
		products[i] = lead.Product{Label: label, File: c.file(st.askedSize(label.Kind, c)), Rows: 1, Recipe: t.RecipeOf(i)}
	}
	return products
}

func (st *Stage) askedSize(kind lead.Kind, c content) float64 {
	var extremes, values float64 // for each byte of a piece
	for _, x := range st.Spec.Extremes {
		extremes, values = extremes+x.Share, values+x.Share/x.Bytes
	}
	whole, winners := c.apart*st.shrink(c.sites), extremes*c.apart*st.shrink(^piece.Cover(0))
	switch kind {
	case lead.Outline:
		return whole * (1 - extremes + outlineBytes*values)
	case lead.Verdict:
		return whole * verdictBytes * values
	case lead.Delivery:
		return winners
	}
	return whole*(1-extremes) + winners
}

// unpruned is the bytes of a pack's bases as whole pieces. A pruned one says as much of the part, since it lacks only losers.
func (st *Stage) unpruned(bases []lead.Input) (size float64) {
	for _, in := range bases {
		c := contentOf(in.File)
		size += max(float64(in.File.Size), c.apart*st.shrink(c.sites))
	}
	return size
}
