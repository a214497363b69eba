package bind

import (
	"cmp"
	"slices"
	"strconv"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// A block is one SELECT while it is being bound. Expressions are all read over
// the FROM's fields. An aggregate, window or subquery in one stands there as a
// column, which the block's node gains when that clause's turn comes.
type block struct {
	*binder
	tree   syntax.Node
	ctes   *cte
	outer  *block
	node   *rel.Node
	fields []field

	items      []item
	groups     []*rel.Expr
	keys       []*rel.Column // of groups, once the node is grouped
	setID      *rel.Column
	aggregates []*rel.Aggregate
	windows    []*window
	postponed  map[*rel.Column]func() *rel.Expr
	correlated []*rel.Expr // conditions of WHERE that read the outer block

	params   []param // of the lambdas around the expression being read
	inHaving bool
}

// An item is one column of the select list.
type item struct {
	name    string
	aliased bool
	expr    *rel.Expr
	tree    syntax.Node // nil if a star gave it
}

// newBlock binds a SELECT as far as its WHERE.
func (b *binder) newBlock(n syntax.Node, ctes *cte, outer *block) *block {
	b.step()
	if unknown := unknownInBlock(n); unknown != "" {
		giveUp("SQL that the planner does not know (%s)", unknown)
	}
	if n["sample"] != nil {
		giveUp("a sample")
	}
	k := &block{binder: b, tree: n, ctes: with(n, ctes), outer: outer}
	from := b.from(n.Child("from_table"), k.ctes)
	k.node, k.fields = from.node, from.fields
	for _, entry := range n.Children("select_list") {
		for _, n := range k.expandColumns(entry) {
			k.selectItem(n)
		}
	}
	k.where(n.Child("where_clause"))
	return k
}

func (k *block) selectItem(n syntax.Node) {
	if n.Text("class") == "STAR" {
		k.star(n)
		return
	}
	it := item{name: n.Text("alias"), aliased: n.Text("alias") != "", expr: collatedKeys{k}.term(n), tree: n}
	if it.expr.Length() > maxItemLength {
		giveUp("aliases that expand to very long SQL")
	}
	if path := n.Texts("column_names"); len(path) > 0 {
		it.name = cmp.Or(it.name, k.spelled(path), path[len(path)-1])
	}
	k.items = append(k.items, it)
}

func (k *block) star(n syntax.Node) {
	if n.Flag("columns") || n["expr"] != nil || len(n.List("rename_list"))+len(n.List("qualified_exclude_list")) > 0 ||
		n.Text("alias") != "" {
		giveUp("COLUMNS or RENAME")
	}
	table := syntax.Fold(n.Text("relation_name"))
	fields := rel.Keep(k.fields, func(f field) bool { return f.isUnder(table) })
	if len(fields) == 0 {
		giveUp("a star over a struct")
	}
	items := rel.Each(fields, func(f field) item { return item{name: f.name, expr: rel.Ref(f.column)} })
	for _, replacement := range n.Children("replace_list") {
		name := replacement.Text("key")
		found := lookup(fields, table, name)
		if len(found) != 1 {
			giveUp("an unclear name in REPLACE, %s", name)
		}
		items[slices.Index(fields, found[0])] = item{name: name, aliased: true, expr: k.expr(replacement.Child("value"))}
	}
	for _, name := range n.Texts("exclude_list") {
		if len(lookup(fields, table, name)) == 0 {
			giveUp("an unclear name in EXCLUDE, %s", name)
		}
		items = rel.Keep(items, func(it item) bool { return syntax.Fold(it.name) != syntax.Fold(name) })
	}
	k.items = append(k.items, items...)
}

func (k *block) where(clause syntax.Node) {
	var plain []*rel.Expr
	var tests []syntax.Node
	for _, cond := range syntax.Conjuncts(clause) {
		if test, _ := subqueryTest(cond); test != nil {
			tests = append(tests, cond)
		} else {
			plain = append(plain, rel.Conjuncts(k.expr(cond))...)
		}
	}
	plain, k.correlated = rel.Part(plain, func(cond *rel.Expr) bool {
		return rel.All(rel.Without(rel.Uses(cond), k.node.Out), func(c *rel.Column) bool { return k.postponed[c] != nil })
	})
	k.filter(plain...)
	for _, cond := range tests {
		k.filterBySubquery(subqueryTest(cond))
	}
}

// filter applies conditions. Those with subqueries come last, since a subquery
// may read the block's rows again as they then are.
func (k *block) filter(conds ...*rel.Expr) {
	last, first := rel.Part(conds, k.waits)
	for _, conds := range [][]*rel.Expr{first, last} {
		conds = rel.Each(conds, k.resolve)
		need(k.node.Out, conds...)
		k.node = rel.NewFilter(k.node, conds...)
	}
}

func (k *block) compute(exprs ...*rel.Expr) (columns []*rel.Column) {
	exprs = rel.Each(exprs, k.resolve)
	k.node, columns = k.binder.compute(k.node, exprs...)
	return columns
}

// resolve makes an expression readable from the block's node: it reads keys in
// place of what was grouped by, and joins the subqueries that it needs.
func (k *block) resolve(e *rel.Expr) *rel.Expr {
	return e.Replace(func(part *rel.Expr) *rel.Expr {
		for i, key := range k.keys {
			// A constant stands for a key only where it was named as one.
			if group := k.groups[i]; part == group || part.Equal(group) && !part.IsConstant() {
				if part != group && len(k.tree.List("group_sets")) > 1 && k.readsAlias(part) {
					giveUp("an alias that spells out a key of grouping sets") // DuckDB does not take it for the key
				}
				return rel.Ref(key)
			}
		}
		if bind := k.postponed[part.Column]; bind != nil {
			return bind()
		}
		return nil
	})
}

// readsAlias reports whether an operand within e was written as an item's alias.
func (k *block) readsAlias(e *rel.Expr) bool {
	return e.Any(func(part *rel.Expr) bool { return part != e && slices.Contains(k.itemExprs(), part) })
}

// postpone gives a stand-in for an expression that can be bound only when its
// clause's turn has come, such as a subquery.
func (k *block) postpone(bind func() *rel.Expr) *rel.Expr {
	if k.postponed == nil {
		k.postponed = map[*rel.Column]func() *rel.Expr{}
	}
	var bound *rel.Expr
	c := k.Column("later", nil)
	k.postponed[c] = func() *rel.Expr {
		if bound == nil {
			bound = bind()
		}
		return bound
	}
	return rel.Ref(c)
}

// waits reports whether a part of e is postponed.
func (k *block) waits(e *rel.Expr) bool {
	return e.Any(func(part *rel.Expr) bool { return k.postponed[part.Column] != nil })
}

// finish binds all that follows the WHERE.
func (k *block) finish() relation {
	need(nil, k.correlated...)
	sets := k.readGroups()
	var having, qualify []*rel.Expr
	if clause := k.tree.Child("having"); clause != nil {
		k.inHaving = true
		having = []*rel.Expr{k.expr(clause)}
		k.inHaving = false
	}
	if clause := k.tree.Child("qualify"); clause != nil {
		qualify = []*rel.Expr{k.expr(clause)}
	}
	m := k.readModifiers()
	collatedKeys{k}.sortByCollations(sets, m)
	if len(k.groups)+len(k.aggregates)+len(having)+len(sets) > 0 {
		k.group(sets)
	}
	k.filter(having...)
	k.placeWindows()
	k.filter(qualify...)
	return k.output(m)
}

func (k *block) itemAt(place int64) *rel.Expr {
	if place < 1 || place > int64(len(k.items)) {
		giveUp("a position outside the select list")
	}
	return k.items[place-1].expr
}

func (k *block) itemExprs() []*rel.Expr {
	return rel.Each(k.items, func(it item) *rel.Expr { return it.expr })
}

// output computes the select list, and applies the modifiers.
func (k *block) output(m modifiers) relation {
	before := k.node
	all := k.compute(slices.Concat(k.itemExprs(), rel.Terms(m.order), m.distinctOn)...)
	k.numberItems(before)
	columns, terms, on := all[:len(k.items)], all[len(k.items):][:len(m.order)], all[len(k.items)+len(m.order):]
	for i, c := range terms {
		m.order[i].Expr = rel.Ref(c)
	}
	switch {
	case len(on) > 0:
		k.keepFirst(1, on, m.order)
	case m.distinct:
		if len(rel.Without(terms, columns)) > 0 {
			giveUp("DISTINCT with an ORDER BY on other columns")
		}
		k.node = k.newGroup(k.node, rel.Merge(columns))
	}
	if m.order != nil || m.limit != rel.NoLimit || m.offset > 0 {
		k.node = rel.NewSort(k.node, rel.SortSpec{Order: m.order, Offset: m.offset, Limit: m.limit})
	}
	r := relation{node: k.node.Sized()}
	for i, it := range k.items {
		if it.aliased && columns[i].Def != nil {
			columns[i].Label = it.name
		}
		r.fields = append(r.fields, field{name: it.name, column: columns[i]})
	}
	return r
}

// keepFirst keeps so many rows for each value of some columns. Where its own order leaves ties, it follows that of the rows.
func (k *block) keepFirst(rows int64, on []*rel.Column, order []rel.Order) {
	order = slices.Concat(order, k.node.RowOrder())
	place := k.Column("place", rel.Over("row_number", rel.Call("row_number"), overClause(rel.Refs(on), order), defaultFrame))
	must(k.Type(place))
	ranked := newWindow(k.node, rel.Merge(on), place)
	ranked.OwnOrder = true
	most := strconv.FormatInt(rows, 10)
	k.node = rel.NewFilter(ranked, rel.Infix("<=", rel.Ref(place), rel.Constant(most, most)))
}
