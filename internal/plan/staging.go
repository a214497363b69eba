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
	dividing.Forgo = rel.Merge(q.Forgo, []piece.Saving{piece.AtHome})
	divided, err := Make(ctx, pool, dividing)
	if err != nil {
		return nil, q, err
	}
	var all, ahead float64
	last := &divided.Stages[len(divided.Stages)-1]
	for side, bytes := range last.SideBytes {
		if all += float64(bytes); slicing.WhyNot(last, side) == "" {
			ahead += float64(bytes) * kept(last, side)
		}
	}
	if ahead < split.LeastAhead*max(all, 1) {
		return p, q, nil
	}
	return divided, dividing, nil
}
