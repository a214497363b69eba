package reach

// This file follows the columns of a table up through a query's syntax tree, and gathers the conditions on them. It passes through
// windows, outer joins and PIVOT, where no optimizer may move a filter. That is safe because its result only adds to what a job waits for.

import (
	"cmp"
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

const (
	// mostSteps bounds the work, since each reader of a WITH entry follows it anew. The binder has the same limit.
	mostSteps = 3000
	// largestValue, in nodes, stops select items that each read the one before twice.
	largestValue = 2000
)

// Trace gives a filter for each place where a query reads a table under some condition. Tables has all that the query names.
// It also reports whether the query may read the table under none.
func Trace(ask syntax.Ask, query syntax.Node, tables []*rel.Table, table string) (filters []Filter, someUnfiltered bool) {
	t := &tracer{ask: ask, tables: tables, table: syntax.Fold(table)}
	t.record(t.query(query, scope{}))
	for _, conds := range t.found {
		filters = append(filters, Filter{conds, t.constants})
	}
	return filters, t.unfiltered || t.steps > mostSteps
}

type tracer struct {
	ask       syntax.Ask
	tables    []*rel.Table
	table     string
	steps     int
	constants []constant
	found     [][]syntax.Node
	// unfiltered says that some reading has met no condition.
	unfiltered bool
}

// A relation is the columns of a query or of a part of a FROM.
type relation struct {
	fields []field
	// views says what the columns are in terms of each reading of the table below. The first is for none, and knows only constants.
	views []view
}

type field struct {
	table, name string
	hidden      bool // by USING
}

type view struct{ values, conds []syntax.Node }

// A scope is what a query can see from outside.
type scope struct {
	ctes *cte
	// outer has the columns of the enclosing queries, the nearest first.
	outer  []field
	values []syntax.Node
}

type cte struct {
	name   string
	entry  syntax.Node
	before *cte
}

func (s scope) with(query syntax.Node) scope {
	for _, entry := range query.Child("cte_map").Children("map") {
		s.ctes = &cte{syntax.Fold(entry.Text("key")), entry.Child("value"), s.ctes}
	}
	return s
}

func (s scope) within(r relation) scope {
	return scope{s.ctes, slices.Concat(r.fields, s.outer), slices.Concat(r.views[0].values, s.values)}
}

func (c *cte) find(ref syntax.Node) *cte {
	for ; c != nil && ref.Text("schema_name") == ""; c = c.before {
		if c.name == syntax.Fold(ref.Text("table_name")) {
			return c
		}
	}
	return nil
}

// unfollowed is a relation whose columns are all unknown.
func unfollowed(names ...string) relation {
	return relation{
		fields: rel.Each(names, func(name string) field { return field{name: syntax.Fold(name)} }),
		views:  []view{{values: rel.Each(names, func(string) syntax.Node { return unknown() })}},
	}
}

// record notes the conditions that a relation's readings have met so far.
func (t *tracer) record(r relation) {
	for _, v := range r.views[1:] {
		if len(v.conds) > 0 {
			t.found = append(t.found, v.conds)
		} else {
			t.unfiltered = true
		}
	}
}

func (t *tracer) query(n syntax.Node, s scope) (r relation) {
	if t.steps++; t.steps > mostSteps {
		return unfollowed()
	}
	if s = s.with(n); n.Text("type") == "SELECT_NODE" {
		r = t.selection(n, s)
	} else {
		r = t.combination(n, s)
	}
	if slices.ContainsFunc(n.Children("modifiers"), func(m syntax.Node) bool {
		return m.Text("type") == "LIMIT_MODIFIER" || len(m.List("distinct_on_targets")) > 0
	}) {
		t.record(r) // it needs these rows whatever a later filter keeps
	}
	return r
}

func (t *tracer) selection(n syntax.Node, s scope) relation {
	r := t.from(n.Child("from_table"), s)
	width, inner := len(r.fields), s.within(r)
	windowed := n["qualify"] != nil
	for _, e := range append(n.Children("select_list"), n.Child("where_clause"), n.Child("having"), n.Child("qualify")) {
		t.subqueries(e, inner)
		windowed = windowed || e.Any(func(m syntax.Node) bool { return m.Text("class") == "WINDOW" })
	}
	// The select list comes first, as the conditions may use its aliases. It is read again after them, since an equality may have told more.
	r = t.filter(t.filter(t.items(r, n, s), n.Child("where_clause"), s, everyView), n.Child("having"), s, everyView)
	if windowed {
		t.record(r)
	}
	r = t.items(t.filter(r, n.Child("qualify"), s, everyView).slice(0, width), n, s)
	return r.slice(width, len(r.fields))
}

// subqueries follows those in an expression.
func (t *tracer) subqueries(e syntax.Node, s scope) {
	e.Walk(func(n syntax.Node) bool {
		if n.Text("class") != "SUBQUERY" {
			return true
		}
		t.record(t.query(n.Child("subquery").Child("node"), s))
		t.subqueries(n.Child("child"), s)
		return false
	})
}

// items adds the columns of a select list to those of its FROM.
func (t *tracer) items(r relation, n syntax.Node, s scope) relation {
	r, width := r.slice(0, len(r.fields)), len(r.fields)
	add := func(name string, value func(view) syntax.Node) {
		for i, v := range r.views {
			r.views[i].values = append(v.values, value(v))
		}
		r.fields = append(r.fields, field{name: syntax.Fold(name)})
	}
	compute := func(name string, e syntax.Node) {
		add(name, func(v view) syntax.Node { return t.resolve(e, r.fields, v, s) })
	}
	for _, item := range n.Children("select_list") {
		if path := item.Texts("column_names"); item.Text("class") != "STAR" {
			compute(cmp.Or(item.Text("alias"), append([]string{""}, path...)[len(path)]), item)
			continue
		}
		table, excluded := syntax.Fold(item.Text("relation_name")), rel.Each(item.Texts("exclude_list"), syntax.Fold)
		for i, f := range r.fields[:width] {
			replaced := rel.Keep(item.Children("replace_list"), func(entry syntax.Node) bool { return syntax.Fold(entry.Text("key")) == f.name })
			switch {
			case !f.isUnder(table) || slices.Contains(excluded, f.name):
			case len(replaced) > 0:
				compute(f.name, replaced[0].Child("value"))
			default:
				add(nameAfter(item, f.name), func(v view) syntax.Node { return v.values[i] })
			}
		}
	}
	return r
}

// nameAfter applies a star's RENAME to a column's name.
func nameAfter(star syntax.Node, name string) string {
	for _, rename := range star.Children("rename_list") {
		if syntax.Fold(rename.Child("key").Text("column")) == name {
			return rename.Text("value")
		}
	}
	return name
}

func (f field) isUnder(table string) bool {
	return table == "" && !f.hidden || table != "" && f.table == table
}

// slice copies some of a relation's columns.
func (r relation) slice(from, to int) relation {
	return relation{slices.Clone(r.fields[from:to]), rel.Each(r.views, func(v view) view { return view{slices.Clone(v.values[from:to]), slices.Clip(v.conds)} })}
}

// renamed gives a relation a table's name, and its first columns new names.
func (r relation) renamed(table string, names []string) relation {
	r.fields = slices.Clone(r.fields)
	for i := range r.fields {
		if r.fields[i].table = syntax.Fold(table); i < len(names) {
			r.fields[i].name = syntax.Fold(names[i])
		}
	}
	return r
}

// combination follows a set operation or a recursive query.
func (t *tracer) combination(n syntax.Node, s scope) relation {
	children := rel.Keep(append(n.Children("children"), n.Child("left"), n.Child("right")), func(child syntax.Node) bool { return child != nil })
	parts := rel.Each(children, func(child syntax.Node) relation { return t.query(child, s) })
	byName := n.Text("setop_type") == "UNION_BY_NAME"
	var names []string
	for i, part := range parts {
		if own := rel.Each(part.fields, func(f field) string { return f.name }); i == 0 {
			names = own
		} else if byName {
			names = append(names, rel.Without(own, names)...)
		}
	}
	r := unfollowed(names...)
	for _, part := range parts {
		for _, v := range part.views[1:] {
			values := slices.Clone(r.views[0].values)
			for i, f := range part.fields {
				if place := slices.Index(names, f.name); byName {
					values[place] = v.values[i]
				} else if i < len(values) {
					values[i] = v.values[i]
				}
			}
			r.views = append(r.views, view{values, v.conds})
		}
	}
	return r
}

func (t *tracer) from(ref syntax.Node, s scope) relation {
	alias, names := cmp.Or(ref.Text("alias"), ref.Text("table_name"), ref.Child("function").Text("function_name")), ref.Texts("column_name_alias")
	if ref.Text("type") == "JOIN" {
		return t.join(ref, s)
	}
	if r, isConstant := t.constant(ref, s); isConstant {
		return r.renamed(alias, nil)
	}
	switch c := s.ctes.find(ref); {
	case ref.Text("type") == "SUBQUERY":
		return t.query(ref.Child("subquery").Child("node"), s).renamed(alias, names)
	case ref.Text("type") == "PIVOT": // the columns that it groups by keep their names, and a filter on the others is unknown
		return t.from(ref.Child("source"), s).renamed(alias, nil)
	case ref.Text("type") != "BASE_TABLE":
		t.subqueries(ref, s)
		return unfollowed(names...).renamed(alias, nil)
	case c != nil:
		return t.query(c.entry.Child("query_node"), scope{ctes: c.before}).renamed("", c.entry.Texts("aliases")).renamed(alias, names)
	}
	name := syntax.Fold(ref.Text("table_name"))
	i := slices.IndexFunc(t.tables, func(table *rel.Table) bool { return syntax.Fold(table.Name) == name })
	if i < 0 { // a recursive query reads itself
		return unfollowed()
	}
	var columns []string
	for _, c := range t.tables[i].Columns {
		columns = append(columns, c.Name)
	}
	r := unfollowed(columns...)
	if name == t.table {
		r.views = append(r.views, view{values: rel.Each(columns, rowColumn)})
	}
	return r.renamed(alias, names)
}

func everyView(int) bool { return true }

func (t *tracer) join(ref syntax.Node, s scope) relation {
	left := t.from(ref.Child("left"), s)
	right := t.from(ref.Child("right"), s.within(left))
	pair := func(l, r view) view { return view{slices.Concat(l.values, r.values), slices.Concat(l.conds, r.conds)} }
	r := relation{fields: slices.Concat(left.fields, right.fields)}
	for _, v := range left.views {
		r.views = append(r.views, pair(v, right.views[0]))
	}
	for _, v := range right.views[1:] {
		r.views = append(r.views, pair(left.views[0], v))
	}
	// A side whose rows are all kept is not narrowed by the join's condition.
	how := ref.Text("join_type")
	narrowed := func(view int) bool {
		return how == "INNER" || how == "SEMI" || (how == "LEFT" || how == "ANTI") && view >= len(left.views) || how == "RIGHT" && view < len(left.views)
	}
	t.subqueries(ref.Child("condition"), s.within(r))
	r = t.filter(r, ref.Child("condition"), s, narrowed)
	for i, f := range left.fields {
		j := len(left.fields) + lookup(right.fields, []string{f.name})
		merged := ref.Text("ref_type") == "NATURAL" || slices.Contains(rel.Each(ref.Texts("using_columns"), syntax.Fold), f.name)
		if !merged || f.hidden || j < len(left.fields) {
			continue
		}
		r.fields[j].hidden = true
		for k, v := range r.views {
			if !isKnown(v.values[i]) {
				v.values[i] = v.values[j]
			} else if !isKnown(v.values[j]) {
				v.values[j] = v.values[i]
			} else if narrowed(k) && ref.Text("ref_type") != "ASOF" {
				r.views[k].conds = append(v.conds, compare("COMPARE_EQUAL", v.values[i], v.values[j]))
			}
		}
	}
	if how == "SEMI" || how == "ANTI" {
		return r.slice(0, len(left.fields))
	}
	return r
}

// filter adds a condition to some of a relation's views. A column of another table that is equal
// to something of a reading stands for that from then on, so that a filter on either names dates of both.
func (t *tracer) filter(r relation, cond syntax.Node, s scope, applies func(view int) bool) relation {
	if cond == nil {
		return r
	}
	conds := conjuncts(cond)
	r = r.slice(0, len(r.fields))
	for i, v := range r.views {
		for _, equality := range rel.Keep(conds, func(c syntax.Node) bool { return i > 0 && c.Text("type") == "COMPARE_EQUAL" }) {
			for _, sides := range [][2]string{{"left", "right"}, {"right", "left"}} {
				place := lookup(r.fields, equality.Child(sides[0]).Texts("column_names"))
				if place < 0 || isKnown(v.values[place]) {
					continue
				}
				if value := t.resolve(equality.Child(sides[1]), r.fields, v, s); isKnown(value) && readsRow(value) {
					v.values[place] = value
				}
			}
		}
		for _, c := range conds {
			if value := t.resolve(c, r.fields, v, s); applies(i) && len(rel.Without(columnsOf(value), []string{unknownName})) > 0 {
				r.views[i].conds = append(r.views[i].conds, value)
			}
		}
	}
	return r
}

func conjuncts(cond syntax.Node) []syntax.Node {
	if cond.Text("type") != "CONJUNCTION_AND" {
		return []syntax.Node{cond}
	}
	return slices.Concat(rel.Each(cond.Children("children"), conjuncts)...)
}

// lookup gives the place of the first field that a name may mean, or -1.
func lookup(fields []field, path []string) int {
	if len(path) == 0 {
		return -1
	}
	path = rel.Each(append([]string{""}, path...), syntax.Fold)
	return slices.IndexFunc(fields, func(f field) bool { return f.name == path[len(path)-1] && f.isUnder(path[len(path)-2]) })
}
