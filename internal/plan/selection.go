package plan

import (
	"context"
	"errors"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/plan/bind"
	"braid/internal/plan/rel"
)

// A Selection is a query that takes each row of one table by itself. So it can run on one file after another, with no shuffle.
type Selection struct {
	// Stage has one side, and leaves the offset and the limit to its caller.
	Stage         piece.Stage
	Offset, Limit int64 // Limit is negative if there is none
	// Filters says that the stage may leave rows out.
	Filters bool
	// Copies says that it gives the table's rows and columns as they are.
	Copies bool
}

// SelectionOf gives nil for a query that does more than select, filter and limit.
func SelectionOf(ctx context.Context, pool *kernel.Pool, q Query) (*Selection, error) {
	return selectionOf(ctx, pool, q)
}

var selectionOf = contained("plan.SelectionOf", func(d *duck, q Query) (*Selection, error) {
	b, err := newBuilder(d, q)
	if err != nil || len(b.Tables) != 1 || len(piece.PythonIn(q.SQL)) > 0 { // only a job keeps to one run of a function
		return nil, err
	}
	var s *Selection
	plan, err := b.buildFrom(func(t *rel.Typist) (*rel.Query, error) {
		bound, err := bind.Query(t, b.tree, rel.Each(b.Tables, Table.shaped))
		if err != nil {
			return nil, err
		}
		if s = takeLimit(bound); s == nil {
			return nil, errors.ErrUnsupported
		}
		s.Copies = !s.Filters && copies(bound, b.Tables[0].Columns)
		return bound, nil
	})
	if err != nil || len(plan.Stages) != 1 || len(plan.Warnings) > 0 {
		return nil, nil
	}
	if s.Stage = plan.Stages[0]; len(s.Stage.Sides) != 1 || s.Stage.Sides[0].Scan == nil {
		return nil, nil
	}
	return s, nil
})

// takeLimit moves a query's LIMIT and OFFSET into a Selection. It gives nil if the query is none, as when it filters after a LIMIT.
func takeLimit(q *rel.Query) *Selection {
	s, limited := &Selection{Limit: -1}, false
	for at := &q.Root; ; {
		switch n := *at; {
		case n.Op == rel.Scan:
			if s.Filters = s.Filters || len(n.Conds) > 0; s.Filters && s.Offset > 0 {
				return nil // no part's offset is known until all before it have been searched
			}
			return s
		case n.Op == rel.Project && n.Position() == nil && !slices.ContainsFunc(n.Computed(), expands), n.Op == rel.Filter:
			s.Filters, at = s.Filters || n.Op == rel.Filter, &n.Inputs[0]
		case n.Op == rel.Sort && len(n.Order) == 0 && !s.Filters && !limited:
			if n.Limit != rel.NoLimit {
				s.Limit = n.Limit
			}
			s.Offset, limited, *at = n.Offset, true, n.Inputs[0]
		default:
			return nil
		}
	}
}

// expands reports whether a column gives another count of rows than its input has, as unnest does.
func expands(c *rel.Column) bool { return c.Def.Expands() }

// copies reports whether a query's columns are its only table's, in their order.
func copies(q *rel.Query, table []piece.Column) bool {
	scan := q.Root
	for scan.Op != rel.Scan {
		scan = scan.Inputs[0]
	}
	return slices.EqualFunc(q.Columns, table, func(c *rel.Column, stored piece.Column) bool {
		return slices.Contains(scan.Out, c) && c.Label == stored.Name
	})
}
