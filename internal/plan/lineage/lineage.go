// Package lineage says which columns of a query's tables each of its values is computed from.
//
// It follows values, and not decisions. A column that only filters, joins, groups or sorts rows is no origin of
// their other columns. A count has no origin, and nor has a rank, which counts the rows before it.
//
// Residency rests on this, so it fails closed. Each column of SQL that the planner does not follow comes from all
// that the SQL reads. A column that no known operator has made comes from all that the query reads.
package lineage

import (
	"cmp"
	"math/big"
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// An Origin is a column of one of a query's tables. Both names are in the form in which DuckDB compares them (sqltext.Fold).
type Origin struct{ Table, Column string }

// NewOrigin folds the names.
func NewOrigin(table, column string) Origin { return Origin{syntax.Fold(table), syntax.Fold(column)} }

func (o Origin) String() string { return o.Table + "." + o.Column }

// Compare orders by table, and then by column.
func (o Origin) Compare(other Origin) int {
	return cmp.Or(cmp.Compare(o.Table, other.Table), cmp.Compare(o.Column, other.Column))
}

var (
	// exactCounts travel as numbers too. The partial result of approx_count_distinct is made of the values' hashes.
	exactCounts = syntax.Set("count count_star count_if countif regr_count")
	ranks       = syntax.Set("row_number rank dense_rank rank_dense percent_rank cume_dist")
)

func isCount(function string) bool {
	return exactCounts[function] || function == "approx_count_distinct"
}

// A Graph has the lineage of every column of one query.
type Graph struct {
	origins []Origin
	from    map[*rel.Column][]*rel.Column
	// sets has a bit for each of the origins.
	sets map[*rel.Column]*big.Int
}

// Trace follows a query that has been rewritten.
func Trace(q *rel.Query) *Graph {
	g := &Graph{from: map[*rel.Column][]*rel.Column{}, sets: map[*rel.Column]*big.Int{}}
	q.Walk(g.add)
	return g
}

func (g *Graph) derive(c *rel.Column, from ...*rel.Column) { g.from[c] = append(g.from[c], from...) }

// add records the columns that a node makes. A Filter and a Sort make none.
func (g *Graph) add(n *rel.Node) {
	switch n.Op {
	case rel.Scan:
		for _, c := range n.Out {
			stored := &rel.Column{}
			g.sets[stored] = new(big.Int).SetBit(new(big.Int), len(g.origins), 1)
			g.origins = append(g.origins, NewOrigin(n.Table.Name, c.Label))
			g.derive(c, stored)
		}
	case rel.Inline, rel.Opaque:
		all := &rel.Column{}
		g.derive(all)
		for _, view := range n.Views {
			g.derive(all, view.Columns...)
		}
		for _, c := range n.Columns {
			g.derive(c, all)
		}
	case rel.Project:
		for _, c := range n.Computed() {
			g.derive(c, rel.Uses(c.Def)...)
		}
	case rel.Window:
		for _, c := range n.Computed() {
			g.derive(c, windowOperands(c.Def, n.Keys)...)
		}
	case rel.Join:
		if n.Kind == rel.Mark {
			g.derive(n.Mark, rel.Uses(n.Conds...)...)
		}
	case rel.Group:
		g.addGroup(n)
	case rel.Union, rel.Reuse:
		for _, from := range n.From {
			for i, c := range n.Out {
				g.derive(c, from[i])
			}
		}
	}
}

// windowOperands includes those of the ORDER BY, since fill interpolates by them.
func windowOperands(over *rel.Expr, partition []*rel.Column) []*rel.Column {
	if isCount(over.Op) || ranks[over.Op] {
		return nil
	}
	call, clauses, frame := over.Args[0], over.Args[1], over.Args[2]
	return slices.Concat(rel.Uses(call, frame), rel.Without(rel.Uses(clauses), partition))
}

func (g *Graph) addGroup(n *rel.Node) {
	if n.SetID != nil {
		g.derive(n.SetID)
	}
	for _, a := range n.Aggregates {
		var operands []*rel.Column
		if !exactCounts[a.Function] {
			operands = rel.Uses(a.CallWhere(nil))
		}
		for _, state := range a.States {
			g.derive(state.Column, operands...)
		}
		if isCount(a.Function) {
			operands = nil
		}
		g.derive(a.Out, operands...)
	}
}

// Of lists, in order, the origins of the columns' values.
func (g *Graph) Of(columns ...*rel.Column) (origins []Origin) {
	set := g.union(columns)
	for i := range set.BitLen() {
		if set.Bit(i) == 1 {
			origins = append(origins, g.origins[i])
		}
	}
	slices.SortFunc(origins, Origin.Compare)
	return slices.Compact(origins)
}

// Derive tells of a column that was made after the query was traced.
func (g *Graph) Derive(c *rel.Column, from ...*rel.Column) { g.sets[c] = g.union(from) }

func (g *Graph) union(columns []*rel.Column) *big.Int {
	set := new(big.Int)
	for _, c := range columns {
		if g.sets[c] == nil {
			// This stands if the column is unknown, and for whatever it reaches in a circle.
			one := big.NewInt(1)
			g.sets[c] = new(big.Int).Sub(new(big.Int).Lsh(one, uint(len(g.origins))), one)
			if from, known := g.from[c]; known {
				g.sets[c] = g.union(from)
			}
		}
		set.Or(set, g.sets[c])
	}
	return set
}
