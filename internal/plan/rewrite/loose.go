package rewrite

import (
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// rounding has the aggregates that the order of their rows changes by rounding alone.
var rounding = syntax.Set(`sum fsum kahan_sum sumkahan avg favg mean product corr covar_pop covar_samp entropy kurtosis kurtosis_pop
	regr_avgx regr_avgy regr_intercept regr_r2 regr_slope regr_sxx regr_sxy regr_syy sem skewness
	stddev stddev_pop stddev_samp var_pop var_samp variance`)

// markLoose finds the floats that differ between runs only by rounding, and that decide nothing: see piece.Column.
func markLoose(q *rel.Query) {
	sources := map[*rel.Column][]*rel.Column{}
	sums, choosing := map[*rel.Column]bool{}, choices{}
	var deciding []*rel.Column
	q.Walk(func(n *rel.Node) {
		deciding = append(deciding, n.Controls()...)
		for j, c := range n.Out {
			if c.Def != nil {
				sources[c] = rel.Merge(sources[c], rel.Uses(c.Def))
			}
			for _, from := range n.From {
				sources[c] = append(sources[c], from[j])
			}
		}
		for _, c := range callsOf(n) {
			deciding = append(deciding, c.deciding...)
			sums[c.out] = rounding[c.function] && rel.HoldsFloat(c.out.Type)
		}
	})
	// What is computed at or above a choice may differ by any amount, even if a sum goes into it too.
	var chosen []*rel.Column
	q.Walk(func(n *rel.Node) {
		if choosing.atOrBelow(n) {
			chosen = append(chosen, n.Out...)
		}
	})
	tight := lineage(sources, slices.Concat(deciding, chosen)...)
	q.Walk(func(n *rel.Node) {
		isRounded := func(c *rel.Column) bool {
			return slices.ContainsFunc(rel.Without(lineage(sources, c), tight), func(s *rel.Column) bool { return sums[s] })
		}
		for _, c := range n.Out {
			c.Loose = rel.HoldsFloat(c.Type) && isRounded(c)
		}
		if n.Op != rel.Group {
			return
		}
		for _, a := range n.Aggregates {
			for _, state := range a.States {
				state.Loose = a.Out.Loose && rel.HoldsFloat(state.Type)
			}
		}
	})
}

// A call is one of an aggregate or a window function.
type call struct {
	out      *rel.Column
	function string
	// deciding are the columns that select its rows.
	deciding []*rel.Column
	// ordered says that the order of tied rows may change its value.
	ordered bool
}

func callsOf(n *rel.Node) (calls []call) {
	switch n.Op {
	case rel.Group:
		for _, a := range n.Aggregates {
			c := call{out: a.Out, function: a.Function, ordered: rel.Orderly[a.Function]}
			if a.Filter != nil {
				c.deciding = rel.Uses(a.Filter)
			}
			if a.Distinct {
				c.deciding = append(c.deciding, rel.Uses(a.Args...)...)
			}
			calls = append(calls, c)
		}
	case rel.Window:
		for _, out := range n.Computed() {
			function, over := out.Def.Op, out.Def.Args[1]
			calls = append(calls, call{out, function, rel.Uses(over), !rel.Aggregators[function] || rel.Orderly[function] || out.Def.NamesFrame()})
		}
	}
	return calls
}

// choices remembers which nodes' rows depend on a sample, a Python function that may vary, or how ties are broken.
type choices map[*rel.Node]bool

func (known choices) atOrBelow(n *rel.Node) bool {
	if _, seen := known[n]; !seen {
		known[n] = n.Op == rel.Opaque && !n.RowByRow || n.Cuts() || n.MayVary() || n.Op == rel.Join && n.Kind.BreaksTies() ||
			slices.ContainsFunc(callsOf(n), func(c call) bool { return c.ordered }) ||
			n.Op == rel.Reuse && known.atOrBelow(n.Shared.Node) || slices.ContainsFunc(n.Inputs, known.atOrBelow)
	}
	return known[n]
}

// lineage lists the columns, and all that they are computed from.
func lineage(sources map[*rel.Column][]*rel.Column, columns ...*rel.Column) []*rel.Column {
	all := rel.Merge(columns)
	for i := 0; i < len(all); i++ {
		all = append(all, rel.Without(rel.Merge(sources[all[i]]), all)...)
	}
	return all
}
