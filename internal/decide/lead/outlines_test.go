package lead

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/order"
)

// If two sites have the same keys and like values, and nothing is summed, then their merged outline is the same file as one's own.
func TestARelayDeliversEvenIfItsOutlineIsTheFileThatItGot(t *testing.T) {
	st := verifiedStage()
	product := func(kind Kind, cover piece.Cover, recipe ...*Product) *Product {
		return &Product{Label: Label{Kind: kind, Of: st.layout.ID, Cover: cover}, File: piece.File{Size: int64(kind)}, Recipe: filesOf(recipe)}
	}
	b := asking{planner: planner{attempt: new(Job), stage: st}, pieces: []*Product{product(Piece, 1), product(Pruned, 2)}}
	for _, cover := range []piece.Cover{2, 3} {
		outline := product(Outline, cover)
		b.outlines, b.verdicts = append(b.outlines, outline), append(b.verdicts, product(Verdict, cover, outline))
	}
	b.deliveries = []*Product{product(Delivery, 2, b.outlines[0], b.verdicts[0])}
	b.planSending(order.Send{Cover: 3, To: "c", Ask: true})
	var got []workKey
	for _, n := range b.attempt.needs {
		got = append(got, workKey{op: n.key.op, cover: n.key.cover})
	}
	if want := []workKey{{op: Send, cover: 3}, {op: Deliver, cover: 3}}; !slices.Equal(got, want) {
		t.Errorf("the relay wants %+v", got)
	}
}
