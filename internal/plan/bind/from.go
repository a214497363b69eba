package bind

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

func (b *binder) from(ref syntax.Node, ctes *cte) relation {
	if ref["sample"] != nil {
		giveUp("a sample")
	}
	alias, names := ref.Text("alias"), ref.Texts("column_name_alias")
	switch ref.Text("type") {
	case "EMPTY":
		return relation{node: rel.OneRow()}
	case "BASE_TABLE":
		return b.named(ref, ctes).renamed(cmp.Or(alias, ref.Text("table_name")), names)
	case "SUBQUERY":
		return b.query(ref.Child("subquery").Child("node"), ctes).renamed(alias, names)
	case "TABLE_FUNCTION", "EXPRESSION_LIST":
		if isCalendar(ref.Child("function")) {
			if k := (&block{binder: b, ctes: ctes, node: rel.OneRow()}); k.unnest(ref, rel.Inner) {
				return relation{k.node, k.fields}
			}
		}
		return b.inline(ref).renamed(cmp.Or(alias, ref.Child("function").Text("function_name")), nil)
	case "JOIN":
		if alias == "" {
			return b.join(ref, ctes)
		}
	}
	panic(unfollowed("a " + strings.ToLower(ref.Text("type")) + " of this form"))
}

// isCalendar reports whether a call is like generate_series((SELECT min(day) FROM t), ..., INTERVAL 1 DAY).
// A series without a step may be too long for one list.
func isCalendar(call syntax.Node) bool {
	return len(call.List("arguments")) == 3 && call.Any(func(n syntax.Node) bool { return n.Text("type") == "BASE_TABLE" })
}

// named reads a table or a WITH entry.
func (b *binder) named(ref syntax.Node, ctes *cte) relation {
	b.step()
	if c := ctes.find(ref); c != nil {
		return b.readCTE(c)
	}
	name := syntax.Fold(ref.Text("table_name"))
	i := slices.IndexFunc(b.tables, func(t *rel.Table) bool { return syntax.Fold(t.Name) == name })
	if i < 0 {
		giveUp("a query that names itself")
	}
	r := relation{node: &rel.Node{Op: rel.Scan, Table: b.tables[i]}}
	for j, source := range b.tables[i].Columns {
		c := b.Column(source.Name, nil)
		c.Type, c.Shape = source.Type, b.tables[i].Shapes[j]
		r.fields = append(r.fields, field{name: source.Name, column: c})
	}
	r.node.Out = r.columns()
	r.node.Sized()
	return r
}

func (b *binder) inline(ref syntax.Node) relation {
	n, err := syntax.Parse(b.Ask, "FROM t")
	must(err)
	n["from_table"] = map[string]any(ref)
	syntax.FreeTables(n, func(syntax.Node) { giveUp("a table read in a table function or in VALUES") })
	r := b.newOpaque(n, nil).finish("")
	r.node.Op, r.node.Size = rel.Inline, rel.Exactly(inlineRows)
	return r
}

var joinKinds = map[string]rel.Kind{
	"INNER": rel.Inner, "LEFT": rel.Left, "RIGHT": rel.Left, "FULL": rel.Full, "OUTER": rel.Full, "SEMI": rel.Semi, "ANTI": rel.Anti,
	"ASOF INNER": rel.AsOf, "ASOF LEFT": rel.AsOfLeft,
}

func (b *binder) join(ref syntax.Node, ctes *cte) relation {
	how, form := ref.Text("join_type"), ref.Text("ref_type")
	if form != "REGULAR" && form != "CROSS" && form != "NATURAL" {
		how = form + " " + how
	}
	kind, known := joinKinds[how]
	if !known {
		giveUp("a %s join", strings.ToLower(how))
	}
	left := b.from(ref.Child("left"), ctes)
	lateral := &block{binder: b, ctes: ctes, node: left.node, fields: left.fields}
	if isUnconditional(ref) && lateral.unnest(ref.Child("right"), kind) {
		return relation{lateral.node, lateral.fields}
	}
	right, err := attempt(func() relation { return b.from(ref.Child("right"), ctes) })
	if err != nil {
		if !isUnconditional(ref) || ref.Child("right").Text("type") != "SUBQUERY" {
			panic(err)
		}
		lateral.joinLateral(ref.Child("right"), kind)
		return relation{lateral.node, lateral.fields}
	}
	on := &block{binder: b, ctes: ctes, fields: slices.Concat(left.fields, right.fields)}
	conds, merged := using(ref, left, right)
	if condition := ref.Child("condition"); condition != nil {
		conds = rel.Conjuncts(on.expr(condition))
	}
	if i := slices.IndexFunc(conds, b.neverHolds); i >= 0 && form != "ASOF" { // DuckDB then computes no key, and so none can fail
		conds = conds[i : i+1]
	}
	if kind.Tests() && slices.ContainsFunc(left.fields, func(f field) bool { return f.using != nil }) && sharesAlias(left, right) {
		giveUp("a semi-join or anti-join that repeats an alias after USING") // DuckDB then forgets that the first was merged
	}
	if how == "RIGHT" {
		left, right = right, left
	}
	if kind == rel.Inner { // its condition may have subqueries, as a WHERE may
		on.node = rel.NewJoin(kind, left.node, right.node, nil)
		on.filter(conds...)
	} else {
		need(slices.Concat(left.node.Out, right.node.Out), conds...)
		on.node = rel.NewJoin(kind, left.node, right.node, nil, conds...)
	}
	if kind.Tests() {
		return relation{on.node, left.fields}
	}
	for _, pair := range merged {
		on.mergeUsing(pair, how)
	}
	return relation{on.node, on.fields}
}

func (b *binder) neverHolds(cond *rel.Expr) bool {
	if !cond.IsConstant() {
		return false
	}
	rows, err := b.Ask(fmt.Sprintf("SELECT 1 WHERE %s", cond))
	return err == nil && len(rows) == 0
}

func sharesAlias(left, right relation) bool {
	return slices.ContainsFunc(right.fields, func(r field) bool {
		return r.table != "" && slices.ContainsFunc(left.fields, func(l field) bool { return l.isUnder(r.table) })
	})
}

// using gives the conditions of USING or NATURAL, and the places of the fields
// that they merge, among those of both sides.
func using(ref syntax.Node, left, right relation) (conds []*rel.Expr, merged [][2]field) {
	names := ref.Texts("using_columns")
	if ref.Text("ref_type") == "NATURAL" {
		for _, f := range slices.Concat(left.fields, right.fields) {
			if f.name == "" {
				giveUp("a natural join on unnamed columns")
			}
			if len(lookup(left.fields, "", f.name)) > 0 && len(lookup(right.fields, "", f.name)) > 0 {
				names = rel.Merge(names, []string{syntax.Fold(f.name)})
			}
		}
	}
	names = rel.Merge(rel.Each(names, syntax.Fold)) // USING may name a column twice
	for i, name := range names {
		l, r := lookup(left.fields, "", name), lookup(right.fields, "", name)
		if len(l) != 1 || len(r) != 1 {
			giveUp("an unclear USING")
		}
		op := "="
		if ref.Text("ref_type") == "ASOF" && i == len(names)-1 {
			op = ">="
		}
		conds = append(conds, rel.Infix(op, rel.Ref(l[0].column), rel.Ref(r[0].column)))
		merged = append(merged, [2]field{l[0], r[0]})
	}
	return conds, merged
}

// A merge is what DuckDB remembers of a chain of joins that are USING one name.
type merge struct {
	firstName string        // as the chain's first table spells it
	sources   []*rel.Column // of every table in the chain
	// coalesced says that the name means the first of the sources that is not NULL. Its
	// type is then common to them all, even to those that only an inner join brought in.
	coalesced bool
}

func (f field) merge() merge {
	if f.using == nil {
		return merge{firstName: f.name, sources: []*rel.Column{f.column}}
	}
	return *f.using
}

// mergeUsing hides two fields behind one, which takes the left one's place.
func (k *block) mergeUsing(pair [2]field, how string) {
	leader, full := pair[0], joinKinds[how] == rel.Full
	if how == "RIGHT" {
		leader = pair[1]
	}
	m := &merge{pair[0].merge().firstName, slices.Concat(pair[0].merge().sources, pair[1].merge().sources), full || leader.merge().coalesced}
	merged := field{name: leader.name, column: leader.column, using: m}
	if m.coalesced {
		merged.name = m.firstName
	}
	alike := rel.All(m.sources, func(c *rel.Column) bool { return c.Type == leader.column.Type && rel.IsPlain(c.Type) })
	if full || m.coalesced && !alike { // else the leader has that value already
		merged.column = k.compute(rel.Call("coalesce", rel.Refs(m.sources)...))[0]
	}
	l, r := slices.Index(k.fields, pair[0]), slices.Index(k.fields, pair[1])
	k.fields[l].hidden, k.fields[r].hidden = true, true
	k.fields = slices.Insert(k.fields, l, merged)
}

// lookup finds the fields that a name may mean. The table may be empty.
func lookup(fields []field, table, name string) []field {
	return rel.Keep(fields, func(f field) bool { return syntax.Fold(f.name) == syntax.Fold(name) && f.isUnder(table) })
}
