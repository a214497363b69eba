package rel

import (
	"slices"
	"strings"

	"braid/internal/base/piece"
)

// IsPython reports whether e's own operator is a Python function.
func (e *Expr) IsPython() bool { return strings.HasPrefix(e.Op, piece.PythonPrefix) }

// CallsPython reports whether e or a part of it is such a call.
func (e *Expr) CallsPython() bool {
	return strings.Contains(e.sql, piece.PythonPrefix) && e.Any((*Expr).IsPython)
}

// Guards reports whether e computes some of its arguments only for some rows, or only for the elements of a list.
func (e *Expr) Guards() bool {
	isLambda := func(arg *Expr) bool { return strings.HasPrefix(arg.form, "lambda ") }
	return strings.HasPrefix(e.form, "CASE WHEN ") || slices.Contains([]string{AndOp, OrOp, "coalesce", "try"}, e.Op) || slices.ContainsFunc(e.Args, isLambda)
}

// PythonSQL lists those of the node's own expressions that call Python. A Group has none, since its operands are columns.
func (n *Node) PythonSQL() (sql []string) {
	var exprs []*Expr
	switch n.Op {
	case Filter, Join:
		exprs = n.Conds
	case Project, Window:
		exprs = Defs(n.Computed())
	case Sort:
		exprs = Terms(n.Order)
	case Inline, Opaque:
		sql = Keep([]string{n.SQL}, func(text string) bool { return strings.Contains(text, piece.PythonPrefix) })
	}
	return append(sql, Each(Keep(exprs, (*Expr).CallsPython), (*Expr).String)...)
}

// MayVary reports whether the node calls a function that could give other values on a rerun.
func (n *Node) MayVary() bool { return piece.PythonIn(n.PythonSQL()...).MayVary() }
