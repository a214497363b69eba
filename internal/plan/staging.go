package plan

import (
	"context"

	"braid/internal/base/piece"
	"braid/internal/decide/slicing"
	"braid/internal/kernel"
	"braid/internal/plan/rel"
	"braid/internal/plan/split"
)

// orDividing is for a plan that writes its rows where they lie. No slice can stand for those, so all their second copies cross after
// the last load. It gives a plan that divides them by a column instead, and the query for that, if slices have most of its rows.
func (p *Plan) orDividing(ctx context.Context, pool *kernel.Pool, q Query, kept Kept) (*Plan, Query, error) {
	if !p.uses(piece.AtHome) || p.Demands[len(p.Stages)-1].Out < leastLeft {
		return p, q, nil
	}
	dividing := q
	dividing.Forgo = rel.Merge(q.Forgo, []piece.Saving{piece.AtHome, piece.Findings}) // those would put a small table's values into the recipe
	divided, err := Make(ctx, pool, dividing)
	if err != nil {
		return nil, q, err
	}
	var left float64
	last := &divided.Stages[len(divided.Stages)-1]
	for side, bytes := range last.SideBytes {
		if left += float64(bytes); slicing.WhyNot(last, side) == "" {
			left -= float64(bytes) * kept(last, side)
		}
	}
	if left > (1-split.LeastAhead)*float64(p.Stages[len(p.Stages)-1].Bytes) {
		return p, q, nil
	}
	return divided, dividing, nil
}
