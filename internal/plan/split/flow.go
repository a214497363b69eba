package split

import (
	"math"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
)

// A flow is rows that lie somewhere, with SQL still to be run on them. It is
// a value, so alternatives can be built side by side. It is one of:
//
//   - stored: its branches read splits or parts, and their SQL will be a Map;
//   - open: its one branch reads the sides of a draft, and will be its Reduce;
//   - inline: its one branch reads nothing, and may be written into any SQL.
type flow struct {
	branches []branch
	draft    *draft
	columns  []*rel.Column
	size     rel.Size
}

type branch struct {
	scan   *piece.Scan
	from   piece.ID
	rows   string // a view's name, or a query in brackets
	wholes []piece.ID
	// asStored says that the rows are the parts of the stage from, with no SQL to be run on them.
	asStored bool
	// ungrouped, if it is set, is another way to get the rows.
	ungrouped ungrouped
	// origins is set if the branch scans a table.
	origins origins
}

func (f flow) isInline() bool {
	return f.draft == nil && f.branches[0].scan == nil && f.branches[0].from == piece.ID{}
}

// isTogether reports whether one piece of SQL will see all the rows.
func (f flow) isTogether() bool { return f.isInline() || f.draft != nil && len(f.draft.key) == 0 }

func (f flow) bytes() float64 { return f.size.Rows * rel.Width(f.columns) }

// likelyRows lies between the guess and the hope, as the truth mostly does.
func (f flow) likelyRows() float64 {
	return math.Sqrt(f.size.Rows * max(f.size.Low, f.size.Rows/maxHope))
}

func (f flow) likelyBytes() float64 { return f.likelyRows() * rel.Width(f.columns) }

// then runs more SQL on every branch.
func (f flow) then(columns []*rel.Column, sql func(rows string) string) flow {
	f.columns, f.branches = columns, slices.Clone(f.branches)
	for i, b := range f.branches {
		f.branches[i].rows, f.branches[i].asStored, f.branches[i].ungrouped = "("+sql(b.rows)+")", false, ungrouped{}
	}
	return f
}

// query selects from the flow. The tail is all that follows the FROM.
func (f flow) query(columns []*rel.Column, selected, tail string) flow {
	return f.then(columns, func(rows string) string { return "SELECT " + selected + " FROM " + rows + tail })
}

// pick keeps some of the columns, in the order given.
func (f flow) pick(columns []*rel.Column) flow {
	if slices.Equal(columns, f.columns) {
		return f
	}
	return f.query(columns, list(columns), "")
}

func (f flow) where(cond *rel.Expr) flow {
	return f.query(f.columns, list(f.columns), " WHERE "+cond.String())
}

func (f flow) renamed(from, to []*rel.Column) flow {
	if len(to) == 0 {
		return f.pick(nil)
	}
	renames := make([]string, len(to))
	for i := range to {
		renames[i] = from[i].Name + " AS " + to[i].Name
	}
	return f.query(to, strings.Join(renames, ", "), "").passing(from, to)
}

// reading replaces the SQL of an open or inline flow.
func (f flow) reading(columns []*rel.Column, rows string) flow {
	f.columns, f.branches = columns, []branch{{rows: rows, wholes: f.branches[0].wholes}}
	return f
}

// needing lets the flow's SQL read wholes.
func (f flow) needing(wholes []piece.ID) flow {
	f.branches = slices.Clone(f.branches)
	for i, b := range f.branches {
		f.branches[i].wholes = rel.Merge(b.wholes, wholes)
	}
	return f
}

// opened gives an inline flow a stage to run in.
func (f flow) opened() flow {
	if f.isInline() {
		f.draft = &draft{steps: []string{"compute constants"}}
	}
	return f
}

// edit changes a copy of the flow's draft, if it has one.
func (f flow) edit(change func(*draft)) flow {
	if f.draft != nil {
		d := *f.draft
		d.sides, d.key, d.steps = slices.Clone(d.sides), slices.Clone(d.key), slices.Clone(d.steps)
		change(&d)
		f.draft = &d
	}
	return f
}

// doing adds a step to the title of the flow's stage.
func (f flow) doing(step string) flow {
	return f.edit(func(d *draft) { d.steps = rel.Merge(d.steps, []string{step}) })
}

// warn records why the stage's rows must all go to one reducer.
func (f flow) warn(reason string) flow {
	return f.edit(func(d *draft) {
		if slices.ContainsFunc(d.sides, func(s side) bool { return s.combine.sql == "" }) {
			d.warning = reason
		}
	})
}

// present stands in where a row has no columns, but its being there counts.
var present = piece.Column{Name: "present", Type: "BOOLEAN"}

func list(columns []*rel.Column) string { return computing(columns, nil) }

// computing is a select list that computes some of its columns.
func computing(columns, computed []*rel.Column) string {
	return defining(columns, func(c *rel.Column) *rel.Expr {
		if slices.Contains(computed, c) {
			return c.Def
		}
		return nil
	})
}

// defining is a select list. It passes on the columns for which def gives nil.
func defining(columns []*rel.Column, def func(*rel.Column) *rel.Expr) string {
	if len(columns) == 0 {
		return "true AS " + present.Name
	}
	return strings.Join(rel.Each(columns, func(c *rel.Column) string {
		if e := def(c); e != nil {
			return e.String() + " AS " + c.Name
		}
		return c.Name
	}), ", ")
}

func declare(columns []*rel.Column) []piece.Column {
	if len(columns) == 0 {
		return []piece.Column{present}
	}
	return rel.Each(columns, func(c *rel.Column) piece.Column { return piece.Column{Name: c.Name, Type: c.Type, Loose: c.Loose} })
}

func unionOf(rows []string) string {
	if len(rows) == 1 {
		return rows[0]
	}
	return "(FROM " + strings.Join(rows, " UNION ALL BY NAME FROM ") + ")"
}

func labels(columns []*rel.Column) string {
	return strings.Join(rel.Each(columns, func(c *rel.Column) string { return c.Label }), ", ")
}

// sameKeys joins r and b, which both have the columns under the same names.
func sameKeys(columns []*rel.Column) *rel.Expr {
	return rel.And(rel.Each(columns, func(c *rel.Column) *rel.Expr {
		return rel.Infix(rel.Same, rel.SQL("r."+c.Name), rel.SQL("b."+c.Name))
	})...)
}
