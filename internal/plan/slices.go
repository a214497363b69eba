package plan

// A semi-join filter, a threshold or a broadcast makes a side depend on rows other than its own, so that side can have no
// slice. A plan that does without them sends more in all, but may leave less to send once its slices are there.

import (
	"context"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/decide/slicing"
	"braid/internal/kernel"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
	"braid/internal/plan/syntax"
)

// worthForgoing is the most that a plainer plan may leave to send, as a share of what the best before it leaves.
// The margin is for the guesses, and for the bytes that its slices cost earlier in the day.
const worthForgoing = 0.7

// leastLeft bytes are not worth planning again for.
const leastLeft = 64 << 10

// plainer lists what a plan may forgo for the sake of slices, the least first.
var plainer = [][]piece.Saving{{piece.Sieves, piece.Bars, piece.LateColumns}, piece.Broadcasts}

// Kept gives the share of a side's rows, from 0 to 1, that slices stand for or are expected to.
// It is asked only of sides that have a recipe.
type Kept func(stage *piece.Stage, side int) float64

// ForSlices is Make for a job that may read slices. It gives the plan that leaves the least to send, and the Forgo for
// the job's later plans. Sizes in q.Observed replace guesses, so a finished job can tell better which slices it should have had.
func ForSlices(ctx context.Context, pool *kernel.Pool, q Query, kept Kept) (best *Plan, forgo []piece.Saving, err error) {
	if best, err = Make(ctx, pool, q); err != nil || q.Program != nil {
		return best, q.Forgo, err
	}
	if best, q, err = best.orBroadcasting(ctx, pool, q, kept); err != nil {
		return nil, nil, err
	}
	if best, q, err = best.orDividing(ctx, pool, q, kept); err != nil {
		return nil, nil, err
	}
	if best, q, err = best.orSummingFirst(ctx, pool, q, kept); err != nil {
		return nil, nil, err
	}
	last := best
	for _, more := range plainer {
		if !last.lacksRecipe() || best.left(q, kept) < leastLeft {
			break
		}
		plain := q
		plain.Forgo = rel.Merge(q.Forgo, more)
		if last, err = Make(ctx, pool, plain); err != nil {
			return nil, nil, err
		}
		if last.gains(q, kept) && last.left(q, kept) < worthForgoing*best.left(q, kept) {
			best = last
		}
	}
	if !best.gains(q, kept) {
		return best, q.Forgo, nil
	}
	// A later plan would take rows that are in slices for rows to send, and might give the slices up for a saving.
	return best, rel.Merge(q.Forgo, slices.DeleteFunc(slices.Clone(piece.Broadcasts), best.uses)), nil
}

// orBroadcasting gives a plan that does without shuffles for its joins, if that leaves much less to send, and the query for it.
// Each join is chosen by its own bytes, but rows that have been shuffled by one key can no longer be read from the copy by another.
// Only a job's first plan looks for one, since a later change would drop the stages that have begun.
func (p *Plan) orBroadcasting(ctx context.Context, pool *kernel.Pool, q Query, kept Kept) (best *Plan, _ Query, err error) {
	isCopied := func(t Table) bool { return len(t.Copied) > 0 }
	if len(q.Observed) > 0 || !slices.ContainsFunc(q.Tables, isCopied) {
		return p, q, nil
	}
	best, last, plain := p, p, q
	for _, saving := range []piece.Saving{piece.CopiedJoins, piece.Sieves} {
		plain.Forgo = rel.Merge(plain.Forgo, []piece.Saving{saving})
		if !last.uses(saving) || len(last.Stages) == 1 || best.left(q, kept) < leastLeft {
			continue
		}
		if last, err = Make(ctx, pool, plain); err != nil {
			return nil, q, err
		}
		if last.readsCopies(q) && last.left(q, kept) < worthForgoing*best.left(q, kept) {
			best, q = last, plain
		}
	}
	return best, q, nil
}

// readsCopies reports whether copies save the plan much.
func (p *Plan) readsCopies(q Query) bool {
	bare := q
	bare.Tables = nil
	return p.left(q, keepsNothing) < worthForgoing*p.left(bare, keepsNothing)
}

func keepsNothing(*piece.Stage, int) float64 { return 0 }

// copied is the share of a side's rows that it can read from a copy of its table.
func (q Query) copied(stage *piece.Stage, side int) float64 {
	if slicing.WhyNoCopy(stage, side) != "" {
		return 0
	}
	tables, err := find([]string{syntax.Fold(stage.Sides[side].Scan.Table)}, q.Tables)
	if err != nil {
		return 0
	}
	return tables[0].Copied[syntax.Fold(stage.LeadingColumn(side))]
}

// gains reports whether slices save the plan enough to be chosen for, beyond what copies do.
func (p *Plan) gains(q Query, kept Kept) bool {
	return p.left(q, kept) < worthForgoing*p.left(q, keepsNothing)
}

func (p *Plan) lacksRecipe() bool {
	for i, stage := range p.Stages {
		for j, side := range stage.Sides {
			if side.Scan != nil && slicing.WhyNot(&p.Stages[i], j) != "" {
				return true
			}
		}
	}
	return false
}

func (p *Plan) uses(saving piece.Saving) bool {
	return slices.ContainsFunc(Rules, func(r *rule.Rule) bool { return r.Saving == saving && slices.Contains(p.Rules, r.Name) })
}

// left guesses the bytes that the plan must send although some of its rows are in slices. It leaves out the output's second copy.
func (p *Plan) left(q Query, kept Kept) (bytes float64) {
	holders, copied := map[piece.Site]bool{}, map[piece.ID]bool{}
	for i, stage := range p.Stages {
		for site := range p.Demands[i].Held {
			holders[site] = true
		}
		for _, side := range stage.Sides {
			for _, id := range slices.Concat(side.Wholes, stage.Wholes) {
				copied[id] = true
			}
		}
	}
	sites := float64(max(2, len(holders)))
	for i := range p.Stages {
		stage, demand := &p.Stages[i], p.Demands[i]
		seen := q.Observed[stage.ID]
		if seen.Reduced {
			demand.Out = seen.Bytes
		}
		if copied[stage.ID] {
			bytes += float64(demand.Out) * (sites - 1)
		}
		for side := 0; side < len(stage.Sides) && !demand.Home; side++ {
			size := float64(stage.SideBytes[side])
			if side < len(seen.Sides) {
				size = float64(seen.Sides[side].Bytes)
			}
			share := q.copied(stage, side)
			if slicing.WhyNot(stage, side) == "" {
				share = max(share, kept(stage, side))
			}
			bytes += size * (1 - share) * (sites - 1) / sites
		}
	}
	return bytes
}
