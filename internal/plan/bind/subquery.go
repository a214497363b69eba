package bind

import (
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// An inner is a bound subquery: rows, the conditions that tie them to a row of
// the outer block, and the select list over both.
type inner struct {
	node   *rel.Node
	conds  []*rel.Expr
	values []*rel.Expr
}

// subqueryTest reads a condition as EXISTS, IN or ANY, perhaps negated.
func subqueryTest(cond syntax.Node) (test syntax.Node, negated bool) {
	if cond.Text("type") == "OPERATOR_NOT" {
		cond, negated = cond.Children("children")[0], true
	}
	if kind := cond.Text("subquery_type"); kind == "EXISTS" || kind == "ANY" {
		return cond, negated
	}
	return nil, false
}

// filterBySubquery applies a test that is all of a condition. NULL then drops a
// row as false does, and so a semi or anti join will do.
func (k *block) filterBySubquery(test syntax.Node, negated bool) {
	if test.Text("subquery_type") == "ANY" && negated {
		match, doubt := k.any(test, k.expr(test.Child("child")), func(s inner) *rel.Expr {
			k.joinInner(rel.Anti, s, nil)
			return rel.Constant("false", "false")
		})
		k.filter(rel.Not(rel.Or(match, doubt)))
		return
	}
	var operand *rel.Expr
	if test.Child("child") != nil {
		operand = k.resolve(k.expr(test.Child("child")))
	}
	s, operand := k.spareIfEmpty(k.rows(test), operand)
	switch {
	case operand == nil:
	case operand.Op == "row" && len(operand.Args) == len(s.values) && len(s.values) > 1 && test.Text("comparison_type") == "COMPARE_EQUAL":
		for i, value := range s.values {
			s.conds = append(s.conds, k.member("=", operand.Args[i], value))
		}
	default:
		s.conds = append(s.conds, k.compare(test, operand, s))
	}
	if negated {
		k.joinInner(rel.Anti, s, nil)
	} else {
		k.joinInner(rel.Semi, s, nil)
	}
}

// spareIfEmpty keeps an operand of IN that may fail from being computed if the subquery has no rows to compare it with.
func (k *block) spareIfEmpty(s inner, operand *rel.Expr) (inner, *rel.Expr) {
	if operand == nil || operand.Op == "row" || len(s.conds) > 0 || !operand.Within(k.node.Out) || !rel.All(s.values, within(s.node.Out)) || !k.MayFail(operand) {
		return s, operand
	}
	read := k.shareInner(s)
	hasRows := k.mark(inner{node: read().node})
	return read(), rel.SQL("CASE WHEN ? THEN ? END", hasRows, operand)
}

// subquery reads a subquery that gives a value.
func (k *block) subquery(n syntax.Node) *rel.Expr {
	if len(k.params) > 0 {
		giveUp("a subquery in a lambda")
	}
	switch n.Text("subquery_type") {
	case "SCALAR":
		return k.postpone(func() *rel.Expr { return k.scalar(n) })
	case "EXISTS":
		return k.postpone(func() *rel.Expr { return k.mark(k.rows(n)) })
	case "ANY":
		operand := k.expr(n.Child("child"))
		if operand.Expands() { // it is read twice
			giveUp("unnest before IN, ANY or ALL")
		}
		return k.postpone(func() *rel.Expr {
			match, doubt := k.any(n, operand, k.mark)
			return rel.SQL("CASE WHEN ? THEN true WHEN ? THEN NULL ELSE false END", match, doubt)
		})
	}
	panic(unfollowed("a subquery of this form"))
}

// joinInner joins a subquery. To the user that is a filter or a projection, so
// the block's rows keep their order.
func (k *block) joinInner(kind rel.Kind, s inner, mark *rel.Column) {
	need(slices.Concat(k.node.Out, s.node.Out), s.conds...)
	k.node = rel.InOrder(rel.NewJoin(kind, k.node, s.node, mark, s.conds...), k.node.RowOrder())
}

func (k *block) mark(s inner) *rel.Expr {
	mark := k.Column("found", nil)
	mark.Type, mark.Shape = "BOOLEAN", rel.Shape{Distinct: 2, Width: rel.TypeWidth("BOOLEAN")}
	k.joinInner(rel.Mark, s, mark)
	return rel.Ref(mark)
}

func (k *block) compare(test syntax.Node, operand *rel.Expr, s inner) *rel.Expr {
	op, known := comparisons[test.Text("comparison_type")]
	if !known || len(s.values) != 1 || operand.Op == "row" {
		giveUp("a subquery that compares whole rows")
	}
	return k.member(op, operand, s.values[0])
}

func (k *block) member(op string, operand, value *rel.Expr) *rel.Expr {
	operand, value, ok := k.AsMembers(operand, value)
	if !ok {
		giveUp("IN, ANY or ALL over types that differ in kind")
	}
	return rel.Infix(op, operand, value)
}

// any binds "operand = ANY (subquery)" as two truths: some row matches, and
// some row's comparison is NULL. Exists joins rows, and says if there were any.
func (k *block) any(test syntax.Node, operand *rel.Expr, exists func(inner) *rel.Expr) (match, doubt *rel.Expr) {
	operand = k.resolve(operand)
	s, operand := k.spareIfEmpty(k.rows(test), operand)
	k.compare(test, operand, s)
	read := k.shareInner(s)
	first, second := read(), read()
	first.conds = append(first.conds, k.compare(test, operand, first))
	match = exists(first)
	if len(s.conds) > 0 || !s.values[0].Within(s.node.Out) {
		second.conds = append(second.conds, rel.Postfix(k.compare(test, operand, second), rel.IsNull))
		return match, exists(second)
	}
	node, value := k.binder.compute(second.node, second.values...)
	rows, known := k.newAggregate("count_star"), k.newAggregate("count", value...)
	k.joinInner(rel.Scalar, inner{node: k.newGroup(node, nil, rows, known)}, nil)
	hasNull, hasRows := rel.Infix(">", rel.Ref(rows.Out), rel.Ref(known.Out)), rel.Infix(">", rel.Ref(rows.Out), rel.Constant("0", "0"))
	return match, rel.Or(hasNull, rel.And(hasRows, rel.Postfix(operand, rel.IsNull)))
}

func (k *block) shareInner(s inner) func() inner {
	used := rel.Among(s.node.Out, rel.Uses(slices.Concat(s.conds, s.values)...))
	read := k.share(relation{s.node, unnamed(used)})
	return func() inner {
		r := read()
		rename := func(e *rel.Expr) *rel.Expr { return e.Rename(used, r.columns()) }
		return inner{r.node, rel.Each(s.conds, rename), rel.Each(s.values, rename)}
	}
}

// open binds a subquery. If its WHERE reads the outer block, it stops there and
// returns the block. Otherwise it returns the finished rows.
func (k *block) open(n syntax.Node) (*block, inner) {
	body := n.Child("subquery").Child("node")
	recursion := k.limitedRecursion
	if n.Text("subquery_type") == "EXISTS" {
		recursion = k.probedRecursion
	}
	if r, ok := recursion(body, k.ctes); ok {
		return nil, inner{node: r.node, values: rel.Refs(r.columns())}
	}
	if body.Text("type") == "SELECT_NODE" {
		if sub, err := attempt(func() *block { return k.newBlock(body, k.ctes, k) }); err == nil {
			if len(sub.correlated) > 0 {
				return sub, inner{}
			}
			if r, err := attempt(sub.finish); err == nil {
				return nil, inner{node: r.node, values: rel.Refs(r.columns())}
			}
		}
	}
	r := k.query(body, k.ctes)
	return nil, inner{node: r.node, values: rel.Refs(r.columns())}
}

// simple gives up unless a correlated block is a filter, a select list and
// modifiers, and reads those.
func (k *block) simple() modifiers {
	t, m := k.tree, k.readModifiers()
	if len(t.List("group_sets"))+len(k.windows)+len(m.distinctOn) > 0 || t["having"] != nil || t["qualify"] != nil ||
		t.Text("aggregate_handling") != "STANDARD_HANDLING" || slices.ContainsFunc(k.itemExprs(), (*rel.Expr).Expands) ||
		m.offset > 0 || m.limit == 0 {
		giveUp("a correlated subquery with GROUP BY, OFFSET or a window")
	}
	needNoSubquery(k, rel.Terms(m.order))
	return m
}

// needNoSubquery gives up if expressions that may go unread have a subquery. That would never be bound,
// yet an aggregate of the block's columns within it gives the block exactly one row.
func needNoSubquery(k *block, unread []*rel.Expr) {
	if slices.ContainsFunc(unread, k.waits) {
		giveUp("a subquery in the ORDER BY of a correlated one, or in the select list of a correlated EXISTS")
	}
}

// rows binds the subquery of EXISTS or ANY.
func (k *block) rows(n syntax.Node) inner {
	sub, s := k.open(n)
	if sub == nil {
		return s
	}
	if m := sub.simple(); len(sub.aggregates) > 0 || m.limit != rel.NoLimit && n.Text("subquery_type") == "ANY" {
		giveUp("a correlated aggregate or LIMIT under EXISTS or IN")
	}
	s.conds = rel.Each(sub.correlated, sub.resolve)
	if n.Text("subquery_type") == "ANY" {
		s.values = rel.Each(sub.itemExprs(), sub.resolve)
		if !slices.ContainsFunc(s.values, func(e *rel.Expr) bool { return !e.Within(sub.node.Out) }) {
			s.values = rel.Refs(sub.compute(s.values...))
		}
	} else {
		needNoSubquery(sub, sub.itemExprs())
	}
	s.node = sub.node
	return s
}

func (k *block) scalar(n syntax.Node) *rel.Expr {
	sub, s := k.open(n)
	if sub == nil {
		// Whether DuckDB keeps the sign of a nested zero depends on the subquery's form, which an Opaque hides.
		if endsOpaque(s.node) && slices.ContainsFunc(rel.Uses(s.values[0]), func(c *rel.Column) bool { return rel.NestsFloat(c.Type) }) {
			giveUp("a subquery that cannot be split and gives a list or struct of floats")
		}
		k.joinInner(rel.Scalar, s, nil)
		return s.values[0]
	}
	value, m := sub.items[0].expr, sub.simple()
	if len(sub.aggregates) == 0 {
		value = sub.onlyRow(value, m)
	}
	if value = k.joinAggregates(sub, value)[0]; value.IsConstant() {
		giveUp("a correlated subquery of a constant")
	}
	return value
}

// endsOpaque reports whether a node's rows are an Opaque's, but for the steps that keep their order.
func endsOpaque(n *rel.Node) bool {
	for n.Op == rel.Project || n.Op == rel.Sort {
		n = n.Inputs[0]
	}
	return n.Op == rel.Opaque
}

// joinAggregates aggregates a correlated block once for all of k's rows, and
// makes values of its aggregates readable from those rows.
func (k *block) joinAggregates(sub *block, values ...*rel.Expr) []*rel.Expr {
	keys, conds := sub.untie(k)
	sub.groups = rel.Refs(keys)
	sub.group(nil)
	k.joinInner(rel.Left, inner{node: sub.node, conds: conds}, nil)
	return rel.Each(values, func(value *rel.Expr) *rel.Expr {
		return value.Replace(func(e *rel.Expr) *rel.Expr {
			// An outer row without partners has no group, and counts nothing.
			if slices.ContainsFunc(sub.aggregates, func(a *rel.Aggregate) bool { return a.Out == e.Column && rel.Counters[a.Function] }) {
				return rel.Cast(rel.Call("coalesce", e, rel.Constant("0", "0")), e.Column.Type)
			}
			return nil
		})
	})
}

// onlyRow picks the value of a correlated block's one row with aggregates.
func (k *block) onlyRow(value *rel.Expr, m modifiers) *rel.Expr {
	first := &rel.Aggregate{Function: "first", Args: rel.Refs(k.compute(value))}
	if m.limit == 1 {
		first.Order = rel.Keep(m.order, func(o rel.Order) bool { return !o.Expr.IsConstant() })
		return k.register(first)
	}
	if m.distinct {
		giveUp("a correlated SELECT DISTINCT")
	}
	tooMany := rel.Call("error", rel.Text("More than one row returned by a subquery used as an expression"))
	return rel.SQL("CASE WHEN ? > 1 THEN ? ELSE ? END", k.register(&rel.Aggregate{Function: "count_star"}), tooMany, k.register(first))
}

// untie gives a correlated block keys, such that an outer row sees all the rows of one
// key or none, and the conditions by which it finds that key.
func (k *block) untie(outer *block) (keys []*rel.Column, conds []*rel.Expr) {
	own, ties := rel.Part(rel.Each(k.correlated, k.resolve), within(outer.node.Out))
	keys, conds, ok := k.equalities(ties, outer.node.Out)
	if !ok {
		keys, conds = k.joinValues(ties, outer)
	}
	k.node = rel.Extend(k.node, keys...)
	return keys, append(own, conds...)
}

// reread gives some columns of the block's rows a second time.
func (k *block) reread(columns []*rel.Column) relation {
	again := k.share(relation{k.node, unnamed(columns)})()
	same := &rel.Node{Op: rel.Reuse, Shared: again.node.Shared, Out: k.node.Out, From: [][]*rel.Column{k.node.Out}}
	k.node = rel.InOrder(same.Sized(), k.node.RowOrder())
	return again
}

func within(columns []*rel.Column) func(*rel.Expr) bool {
	return func(e *rel.Expr) bool { return e.Within(columns) }
}

// equalities gives the block's keys, and their ties to the outer columns, if all the ties are equalities.
func (k *block) equalities(ties []*rel.Expr, outer []*rel.Column) (keys []*rel.Column, conds []*rel.Expr, ok bool) {
	for _, tie := range ties {
		var l, r *rel.Column
		left, right, ok := tie.Sides(outer, k.node.Out)
		if ok {
			l, r, ok = k.Keys(left, right)
		}
		if !ok {
			return nil, nil, false
		}
		keys, conds = append(keys, r), append(conds, rel.Infix(tie.Op, rel.Cast(left, l.Type), rel.Ref(r)))
	}
	return keys, conds, true
}

// joinValues serves for any other ties. It joins the block's rows to the distinct
// values that the ties read of the outer rows, and those values are its keys.
func (k *block) joinValues(ties []*rel.Expr, outer *block) (keys []*rel.Column, conds []*rel.Expr) {
	read := rel.Among(outer.node.Out, rel.Uses(ties...))
	if !rel.All(read, func(c *rel.Column) bool { return rel.IsPlain(c.Type) }) || slices.ContainsFunc(ties, (*rel.Expr).Raises) {
		giveUp("a correlated aggregate that compares floats or nested values, other than for equality")
	}
	values := outer.reread(read)
	keys = values.columns()
	ties = rel.Each(ties, func(tie *rel.Expr) *rel.Expr { return tie.Rename(read, keys) })
	order := k.node.RowOrder()
	k.node = rel.NewJoin(rel.Inner, k.newGroup(values.node, keys), k.node, nil)
	k.filter(ties...)
	k.node = rel.InOrder(k.node, order)
	for i, c := range read {
		conds = append(conds, rel.Infix(rel.Same, rel.Ref(c), rel.Ref(keys[i])))
	}
	return keys, conds
}
