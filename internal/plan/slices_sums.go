package plan

// This file tries the plans of rewrite.SumFirst, for the sake of slices.

import (
	"context"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/decide/slicing"
	"braid/internal/kernel"
	"braid/internal/plan/rel"
)

// orSummingFirst gives a plan whose partial sums come before its small joins and its dates, if slices then leave much less to send,
// and the query for it.
func (p *Plan) orSummingFirst(ctx context.Context, pool *kernel.Pool, q Query, kept Kept) (*Plan, Query, error) {
	varies := func(stage *piece.Stage, side int) bool {
		return len(stage.Sides[side].Wholes) > 0 || keepsDate(stage, side)
	}
	if p.left(q, forOneNight(kept)) >= leastLeft {
		other, plain, err := p.mended(ctx, pool, q, kept, piece.FullSums, varies)
		if err != nil {
			return nil, q, err
		}
		now := kept
		if other.countSums(keepsDate) < p.countSums(keepsDate) {
			now = forOneNight(kept)
		}
		if other != p && other.left(q, kept) < worthForgoing*p.left(q, now) {
			p, q = other, plain
		}
	}
	// These two plans send about the same rows. Their guesses cannot be compared, since one wrong clock makes any range of times look narrow.
	return p.mended(ctx, pool, q, kept, piece.TimeFilters, func(stage *piece.Stage, side int) bool {
		return filtersTimes(stage.Sides[side]) && (slicing.WhyNot(stage, side) != "" || kept(stage, side) < worthForgoing)
	})
}

// mended gives the plan that forgoes a saving, if fewer of its sums have some flaw and it gains by slices. Otherwise it gives this one.
func (p *Plan) mended(ctx context.Context, pool *kernel.Pool, q Query, kept Kept, saving piece.Saving, flaw func(*piece.Stage, int) bool) (*Plan, Query, error) {
	flawed := p.countSums(func(stage *piece.Stage, side int) bool {
		return q.copied(stage, side) < worthForgoing && flaw(stage, side)
	})
	if flawed == 0 || slices.Contains(q.Forgo, saving) {
		return p, q, nil
	}
	plain := q
	plain.Forgo = rel.Merge(q.Forgo, []piece.Saving{saving}, plainer[0])
	other, err := Make(ctx, pool, plain)
	if err != nil || other.countSums(flaw) < flawed && other.gains(q, kept) {
		return other, plain, err
	}
	return p, q, nil
}

// countSums counts the sides that sum up a table's rows by some key, and pass a test.
func (p *Plan) countSums(test func(stage *piece.Stage, side int) bool) (n int) {
	for i, stage := range p.Stages {
		for number, side := range stage.Sides {
			if side.Scan != nil && strings.Contains(side.Combine, "GROUP BY") && test(&p.Stages[i], number) {
				n++
			}
		}
	}
	return n
}

// forOneNight expects no slices of a side that keeps a date, since the next run has another recipe.
func forOneNight(kept Kept) Kept {
	return func(stage *piece.Stage, side int) float64 {
		if keepsDate(stage, side) {
			return 0
		}
		return kept(stage, side)
	}
}

// keepsDate reports whether a side names a date outside the terms of its scan's filter, which a recipe leaves out.
func keepsDate(stage *piece.Stage, number int) bool {
	side := stage.Sides[number]
	for _, term := range side.Scan.Terms {
		side.Map = strings.Replace(side.Map, term.SQL, "", 1)
	}
	for _, word := range sqltext.Words(side.Map) {
		if text, quoted := strings.CutPrefix(word, "'"); quoted && rel.IsDate(text) {
			return true
		}
	}
	return false
}

func filtersTimes(side piece.Side) bool {
	return len(side.Scan.Terms) > 0 && slices.ContainsFunc(side.Scan.Columns, func(c piece.Column) bool { return rel.IsTimestamp(c.Type) })
}
