package rewrite

// A call of a Python function is costly, may fail, and may give another value each time. So no rule may copy one, or move it to
// other rows: to them it Raises. These two passes turn calls into columns, which the rules may then treat as they like.

import (
	"slices"

	"braid/internal/plan/rel"
)

// keyByPython computes below a join each call that is one side of its equalities. An inner join's other calls go above it.
func (w *rewriter) keyByPython() { w.rebuild(w.withPythonKeys) }

// rebuild replaces each node, from the leaves up.
func (w *rewriter) rebuild(change func(*rel.Node) *rel.Node) {
	var visit func(n *rel.Node) *rel.Node
	visit = func(n *rel.Node) *rel.Node {
		n.Inputs = rel.Each(n.Inputs, visit)
		return change(n)
	}
	w.query.Root = visit(w.query.Root)
	for _, shared := range w.query.Shared {
		shared.Node = visit(shared.Node)
	}
}

func (w *rewriter) withPythonKeys(n *rel.Node) *rel.Node {
	if n.Op != rel.Filter && n.Op != rel.Join || !slices.ContainsFunc(n.Conds, (*rel.Expr).CallsPython) {
		return n
	}
	var calling []*rel.Expr
	calling, n.Conds = rel.Part(rel.Conjuncts(rel.And(n.Conds...)), (*rel.Expr).CallsPython)
	calling = rel.Keep(calling, func(cond *rel.Expr) bool { return !w.makeKey(n, n, cond) })
	if n.Op == rel.Join && n.Kind != rel.Inner {
		n.Conds = append(n.Conds, calling...)
		return n
	}
	return rel.NewFilter(n, calling...)
}

// makeKey gives a condition of the owner's to the join, at or below n, whose inputs it equates. It reports whether there is one.
func (w *rewriter) makeKey(owner, n *rel.Node, cond *rel.Expr) bool {
	if n.Op == rel.Join && (n == owner || n.Kind == rel.Inner) && (cond.Op == "=" || cond.Op == rel.Same) {
		for first := range 2 {
			sides := []*rel.Expr{cond.Args[first], cond.Args[1-first]}
			if len(rel.Uses(sides[0])) == 0 || len(rel.Uses(sides[1])) == 0 || !sides[0].Within(n.Inputs[0].Out) || !sides[1].Within(n.Inputs[1].Out) {
				continue
			}
			for i, side := range sides {
				n.Inputs[i], sides[i] = w.computeOnce(n.Inputs[i], side)
			}
			n.Conds = append(n.Conds, rel.Infix(cond.Op, sides...))
			return true
		}
	}
	passes := n.Op == rel.Filter && len(n.PythonSQL()) == 0 || n.Op == rel.Join && n.Kind == rel.Inner
	return passes && slices.ContainsFunc(n.Inputs, func(input *rel.Node) bool { return cond.Within(input.Out) && w.makeKey(owner, input, cond) })
}

// shareCalls computes each call in a Project of its own. The steps above read that column, so a filter and a select list that
// have the same call, or the sum and the count of an average, see one value for a row.
func (w *rewriter) shareCalls() {
	w.rebuild(func(n *rel.Node) *rel.Node {
		if n.Op == rel.Join || len(n.Inputs) != 1 || len(n.PythonSQL()) == 0 {
			return n
		}
		once := func(e *rel.Expr) *rel.Expr {
			n.Inputs[0], e = w.computeOnce(n.Inputs[0], e)
			return e
		}
		switch n.Op {
		case rel.Filter:
			n.Conds = rel.Each(n.Conds, once)
		case rel.Project, rel.Window:
			for _, c := range n.Computed() {
				c.Def = once(c.Def)
			}
		case rel.Sort:
			n.Order = slices.Clone(n.Order)
			for i := range n.Order {
				n.Order[i].Expr = once(n.Order[i].Expr)
			}
		}
		return n
	})
}

// computeOnce gives an expression that reads columns in place of its calls, and the input with those columns.
// A call that only some rows reach, as in a CASE, is computed along with its guard.
func (w *rewriter) computeOnce(input *rel.Node, e *rel.Expr) (*rel.Node, *rel.Expr) {
	if !e.CallsPython() {
		return input, e
	}
	known := func(part *rel.Expr) *rel.Expr {
		if c := computedBelow(input, part); c != nil {
			return rel.Ref(c)
		}
		return nil
	}
	e = e.Replace(known).Replace(func(part *rel.Expr) *rel.Expr {
		if !part.IsPython() && !part.Guards() {
			return nil
		}
		if part.Guards() && part.Op != "try" { // every row reaches the first operand, which CASE f(x) WHEN ... repeats in the others
			input, _ = w.computeOnce(input, part.Args[0])
			part = part.Replace(known)
		}
		if !part.CallsPython() || part.Expands() || !part.Within(input.Out) {
			return part
		} else if ref := known(part); ref != nil {
			return ref
		}
		c := w.typist.Column("python", part)
		if w.typist.Type(c) != nil {
			return part
		}
		input = rel.Extend(input, c)
		return rel.Ref(c)
	})
	return input, e
}

// computedBelow finds the column that a chain of filters and select lists has made of a call, and has them pass it on.
func computedBelow(n *rel.Node, call *rel.Expr) (found *rel.Column) {
	if !call.CallsPython() || n.Op != rel.Filter && n.Op != rel.Project {
		return nil
	}
	if n.Op == rel.Project {
		for _, c := range n.Computed() {
			if c.Def.Equal(call) {
				return c
			}
		}
	}
	if found = computedBelow(n.Inputs[0], call); found != nil {
		n.Out = rel.Merge(n.Out, []*rel.Column{found})
	}
	return found
}

// belowPython picks the conditions from above that may go below a filter which calls Python. So a view with such a filter
// still reads only the days that its reader asks for.
func (p pusher) belowPython(filter *rel.Node, conds []*rel.Expr) (below, above []*rel.Expr) {
	if !rel.All(filter.Conds, (*rel.Expr).CallsPython) {
		return nil, conds
	}
	return rel.Part(conds, func(cond *rel.Expr) bool { return !cond.Raises() && !p.typist.MayFailAsCondition(cond) })
}
