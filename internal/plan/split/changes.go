package split

// This file keeps the query of a MERGE, an UPDATE or a DELETE to few stages, and its output divided as its table is (journal/deletion-vectors.md).

import (
	"fmt"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
)

// changes makes the choices that are only for such a query.
type changes struct{ *splitter }

func (s changes) apply() bool {
	return slices.ContainsFunc(s.Columns, func(c piece.Column) bool { return c.Name == piece.DeadColumn })
}

// changeBytes are worth a stage to such a query. It is run again and again on a table of which little changes, and promises to send little of that table.
const changeBytes = 32 << 10

// atMost lowers a threshold for such a query.
func (s changes) atMost(bytes float64) float64 {
	if s.apply() {
		return changeBytes
	}
	return bytes
}

// coalescing notes which of some columns are coalesce(right, left) of a left join's key. Such a one equals the left.
func (f flow) coalescing(computed []*rel.Column) flow {
	is := func(e *rel.Expr, c *rel.Column) bool { // a join widens a key, as coalesce does
		return e.Column == c || e.Column != nil && c.Def != nil && c.Def.Op == rel.CastOp && c.Def.Args[0].Column == e.Column
	}
	return f.edit(func(d *draft) {
		for i, t := range d.key {
			for _, c := range computed {
				if p, def := t.outer, c.Def; p.Left != nil && def.Op == "coalesce" && len(def.Args) == 2 && c.Type == p.Left.Type &&
					slices.Contains(t.equal, p.Left) && is(def.Args[0], p.Right) && is(def.Args[1], p.Left) {
					d.key[i].equal = append(slices.Clip(d.key[i].equal), c)
				}
			}
		}
	})
}

// tableKey names the column of a statement's table by which a stage divides that table's rows, if there is one.
// Few rows get another key, so the statement's output is divided by that column too.
func tableKey(stage *piece.Stage) string {
	for i, side := range stage.Sides {
		if column := stage.LeadingColumn(i); side.Scan != nil && side.Scan.Numbered && column != piece.RowColumn {
			return column
		}
	}
	return ""
}

// inOneStage gives the rows of the union that ends a MERGE, from the stage of its first join. They only need to be written,
// so the others' keys may mean anything, as long as they have the same types.
func (s changes) inOneStage(n *rel.Node, inputs []flow) (_ flow, ok bool) {
	root := s.Query.Root
	for root.Op == rel.Project {
		root = root.Inputs[0]
	}
	first := slices.IndexFunc(inputs, func(f flow) bool { return f.draft != nil && len(f.draft.key) > 0 })
	if !s.apply() || root != n || first < 0 || s.clash(inputs...) {
		return flow{}, false
	}
	lead := inputs[first]
	flows := []flow{lead}
	for _, f := range slices.Delete(slices.Clone(inputs), first, first+1) {
		if !slices.ContainsFunc(flows, func(other flow) bool { return !keyedAlike(f.draft, other.draft) }) {
			flows = append(flows, f)
		} else if f, ok = s.keyedAs(lead.draft, s.stored(f)); ok {
			flows = append(flows, f)
		} else {
			return flow{}, false
		}
	}
	f, rows := merge(flows...)
	return f.reading(n.Out, unionOf(rows)).edit(func(d *draft) {
		for i := range d.key {
			d.key[i].equal = nil
		}
	}), true
}

// keyedAlike reports whether two drafts can be one stage.
func keyedAlike(a, b *draft) bool {
	if a == nil || len(a.sides) == 0 || a.filter != nil || !slices.EqualFunc(a.key, b.key, func(p, q term) bool { return p.descending == q.descending && p.nullsFirst == q.nullsFirst }) {
		return false
	}
	for _, side := range a.sides {
		if slices.ContainsFunc(b.sides, side.isReadBy) {
			return false
		}
	}
	return slices.EqualFunc(a.sides[0].key[:len(a.key)], b.sides[0].key[:len(b.key)], func(p, q *rel.Column) bool { return p.Type == q.Type })
}

func (s side) isReadBy(other side) bool { return s.view == other.view }

// keyedAs sends some of the output's rows to a stage by the table's column that leads its key.
func (s changes) keyedAs(d *draft, f flow) (_ flow, ok bool) {
	stage := piece.Stage{Sides: rel.Each(d.sides, d.finish), KeyColumns: d.keyColumns()}
	name, terms := tableKey(&stage), d.sides[0].key[:len(d.key)]
	i := slices.IndexFunc(s.Columns, func(c piece.Column) bool { return c.Name == name })
	if i < 0 || len(f.columns) != len(s.Columns) || f.columns[i].Type != terms[0].Type {
		return f, false
	}
	var nulls []*rel.Column
	for at, t := range terms[1:] {
		nulls = append(nulls, s.derive(&rel.Column{Name: fmt.Sprint("no_key", at), Type: t.Type, Def: rel.Cast(rel.SQL("NULL"), t.Type)}))
	}
	out, all := f.columns, slices.Concat(f.columns, nulls)
	f = s.exchange(f.query(all, computing(all, nulls), ""), "divide rows by "+name, append(out[i:i+1:i+1], nulls...), combiner{})
	return f.pick(out), true
}
