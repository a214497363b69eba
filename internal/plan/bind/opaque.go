package bind

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
	"braid/internal/plan/workaround"
)

// An opaque is a query on its way to being an Opaque node. Its inputs are cut
// out of a copy of its tree, and views are named in their place.
type opaque struct {
	*binder
	tree     syntax.Node
	ctes     *cte
	node     *rel.Node
	mentions func(table, column string) bool
}

func (b *binder) newOpaque(n syntax.Node, ctes *cte) *opaque {
	o := &opaque{binder: b, tree: n.Clone(), ctes: ctes, node: &rel.Node{Op: rel.Opaque, SQLSpec: &rel.SQLSpec{}}, mentions: syntax.Mentions(n)}
	if unknownInTree(n) != "" { // which might read any column
		o.mentions = func(string, string) bool { return true }
	}
	must(syntax.KeepNames(b.Ask, o.tree))
	return o
}

// opaque leaves to DuckDB as little of a query as it can: WITH entries,
// subqueries in FROM and simple filters are still planned.
func (b *binder) opaque(n syntax.Node, ctes *cte, reason string) relation {
	o := b.newOpaque(n, ctes)
	if !Collates(n.Child("cte_map")) {
		o.ctes = with(n, ctes)
		o.tree["cte_map"] = map[string]any{"map": []any{}}
		var conds []syntax.Node
		if n["sample"] == nil {
			conds = syntax.Conjuncts(n.Child("where_clause"))
		}
		o.cutFrom(o.tree.Child("from_table"), conds)
	}
	r := o.finish(reason)
	r.node.RowByRow = len(r.node.Views) == 1 && unknownInTree(o.tree) == "" && isRowByRow(o.tree)
	return o.keepOrder(r)
}

// isRowByRow reports whether each row of a query's one table gives its output rows
// by itself, whatever else the table holds.
func isRowByRow(n syntax.Node) bool {
	ref := n.Child("from_table")
	for {
		if how, form := ref.Text("join_type"), ref.Text("ref_type"); (how == "INNER" || how == "LEFT") && (form == "REGULAR" || form == "CROSS") {
			ref = ref.Child("left")
		} else if len(ref.List("unpivot_names")) > 0 {
			ref = ref.Child("source")
		} else {
			break
		}
	}
	return n.Text("type") == "SELECT_NODE" && ref.Text("type") == "BASE_TABLE" && n["having"] == nil && n.Text("aggregate_handling") == "STANDARD_HANDLING" &&
		len(n.List("modifiers"))+len(n.List("group_sets"))+len(n.Child("cte_map").List("map")) == 0 &&
		!n.Any(func(m syntax.Node) bool {
			name := syntax.Fold(m.Text("function_name"))
			return m["sample"] != nil || m.Text("class") == "WINDOW" || rel.Aggregators[name] || aggregateMacros[name]
		})
}

// cutFrom makes inputs of the tables and subqueries in a FROM. The conditions
// hold for all of the FROM's rows that matter.
func (o *opaque) cutFrom(ref syntax.Node, conds []syntax.Node) {
	if ref["sample"] != nil {
		conds = nil
	}
	switch ref.Text("type") {
	case "JOIN":
		if form := ref.Text("ref_type"); ref.Text("join_type") != "INNER" || form != "REGULAR" && form != "CROSS" ||
			len(ref.List("using_columns")) > 0 {
			conds = nil
		}
		o.cutFrom(ref.Child("left"), conds)
		o.cutFrom(ref.Child("right"), conds)
	case "PIVOT":
		o.cutFrom(ref.Child("source"), nil)
	case "BASE_TABLE":
		o.cut(ref, o.filtered(o.table(ref), ref, conds))
	case "SUBQUERY":
		body := ref.Child("subquery").Child("node")
		r, err := attempt(func() relation { return o.query(body, o.ctes).renamed("", ref.Texts("column_name_alias")) })
		if err == nil && !Collates(body) && !slices.ContainsFunc(r.fields, field.isUnnamed) {
			o.cut(ref, o.filtered(r, ref, conds))
		}
	}
}

// table reads a table or a WITH entry, and gives every column the name that DuckDB
// does. UNPIVOT and to_json would show any other.
func (o *opaque) table(ref syntax.Node) relation {
	r := o.named(ref, o.ctes)
	if !slices.ContainsFunc(r.fields, field.isUnnamed) {
		return r
	}
	c := o.ctes.find(ref)
	asDuckDB := o.newOpaque(c.entry.Child("query_node"), c.before).finish("").renamed("", c.entry.Texts("aliases"))
	return r.renamed("", rel.Each(asDuckDB.fields, func(f field) string { return f.name }))
}

// filtered applies those conditions that can be read from this input alone.
func (o *opaque) filtered(r relation, ref syntax.Node, conds []syntax.Node) relation {
	table := cmp.Or(ref.Text("alias"), ref.Text("table_name"))
	fields := r.renamed(table, ref.Texts("column_name_alias")).fields
	for _, cond := range conds {
		if o.namesOtherTable(cond, table) {
			continue
		}
		k := &block{binder: o.binder, fields: fields}
		if e, err := attempt(func() *rel.Expr { return k.expr(cond) }); err == nil && e.Within(r.node.Out) && !e.Raises() {
			r.node = rel.NewFilter(r.node, e)
		}
	}
	return r
}

// namesOtherTable reports whether a condition has a name such as u.x, where u is
// another table. Read over this table alone, u could pass for one of its structs.
func (o *opaque) namesOtherTable(cond syntax.Node, table string) bool {
	return cond.Any(func(n syntax.Node) bool {
		path := rel.Each(n.Texts("column_names"), syntax.Fold)
		return len(path) > 1 && path[0] != syntax.Fold(table) && o.tree.Child("from_table").Any(func(ref syntax.Node) bool {
			return syntax.Fold(cmp.Or(ref.Text("alias"), ref.Text("table_name"))) == path[0]
		})
	})
}

func (o *opaque) cut(ref syntax.Node, r relation) {
	view := rel.View{Name: o.Column("braid_view", nil).Name}
	for i, f := range r.fields {
		last := i == len(r.fields)-1 && len(view.Names) == 0
		if ref.Text("type") == "SUBQUERY" || o.mentions(ref.Text("table_name"), f.name) || last {
			view.Columns = append(view.Columns, f.column)
			view.Names = append(view.Names, f.name)
		}
	}
	o.node.Inputs, o.node.Views = append(o.node.Inputs, r.node), append(o.node.Views, view)
	delete(ref, "subquery")
	ref["type"] = "BASE_TABLE"
	syntax.Redirect(ref, view.Name)
}

// cutTables makes an input of each table that is left and is picked. One that is named twice gets
// one view, or a subquery that GROUP BY repeats would no longer be the same.
func (o *opaque) cutTables(picks func(ref syntax.Node) bool) {
	views := map[[2]string]string{}
	syntax.FreeTables(o.tree, func(ref syntax.Node) {
		table := [2]string{ref.Text("schema_name"), ref.Text("table_name")}
		switch {
		case !picks(ref), slices.ContainsFunc(o.node.Views, func(v rel.View) bool { return v.Name == table[1] }):
		case views[table] != "":
			syntax.Redirect(ref, views[table])
		default:
			o.cut(ref, o.table(ref))
			views[table] = ref.Text("table_name")
		}
	})
}

// finish has DuckDB print the query and type its columns.
func (o *opaque) finish(reason string) (r relation) {
	o.cutTables(func(syntax.Node) bool { return true })
	must(workaround.SemiJoins(o.Ask, o.tree))
	tree, err := syntax.WithOffsets(o.Ask, o.tree)
	must(err)
	sql, err := syntax.Print(o.Ask, tree)
	must(err)
	o.node.SQL, o.node.Reason = sql, reason
	if o.tree.Any(isJoinWithoutKey) {
		o.node.SQL = piece.ReorderJoins + " " + sql
	}
	if len(o.node.Views) > 0 {
		sql = o.overStubs()
	}
	names, types, err := o.Describe(sql)
	must(err)
	for i, name := range names {
		c := o.Column(name, nil)
		c.Type, c.Shape = types[i], rel.Shape{Distinct: rel.Unknown, Uncounted: true, Width: rel.TypeWidth(types[i])}
		r.fields = append(r.fields, field{name: name, column: c})
	}
	o.node.Out, o.node.Columns = r.columns(), r.columns()
	r.node = o.node.Sized()
	return r
}

// isJoinWithoutKey reports whether a node is an inner join whose own clause equates
// no columns, such as a comma. In the order written, "FROM a, b, c WHERE a.x = c.x AND
// b.y = c.y" begins with the cross product of a and b, so DuckDB must be free to reorder it.
func isJoinWithoutKey(n syntax.Node) bool {
	if n.Text("type") != "JOIN" || n.Text("join_type") != "INNER" || n.Text("ref_type") == "NATURAL" || len(n.List("using_columns")) > 0 {
		return false
	}
	isColumn := func(m syntax.Node) bool { return m.Text("class") == "COLUMN_REF" }
	return !slices.ContainsFunc(syntax.Conjuncts(n.Child("condition")), func(cond syntax.Node) bool {
		return cond.Text("type") == "COMPARE_EQUAL" && cond.Child("left").Any(isColumn) && cond.Child("right").Any(isColumn)
	})
}

// overStubs prints the query with WITH entries that stand in for its views. They are added to
// its own, since a query around it would rename columns whose names repeat.
func (o *opaque) overStubs() string {
	stubs := rel.Each(o.node.Views, func(v rel.View) string { return v.Over(rel.Stub(rel.Merge(v.Columns))) })
	with, err := syntax.Parse(o.Ask, fmt.Sprintf("WITH %s SELECT 1", strings.Join(stubs, ", ")))
	must(err)
	tree := maps.Clone(o.tree)
	tree["cte_map"] = map[string]any{"map": slices.Concat(with.Child("cte_map").List("map"), tree.Child("cte_map").List("map"))}
	sql, err := syntax.Print(o.Ask, tree)
	must(err)
	return sql
}
