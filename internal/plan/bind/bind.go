// Package bind turns a syntax tree into the algebra of package rel: it
// resolves names, finds types, and makes joins of subqueries.
//
// It follows only what it is sure to read as DuckDB does. On meeting anything
// else it gives up on the smallest enclosing query that can stand alone, and
// makes that one Opaque. The tree must already have been bound by DuckDB, so
// nothing here looks for the user's mistakes.
package bind

import (
	"errors"
	"fmt"
	"slices"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// Query binds a tree over tables.
func Query(t *rel.Typist, tree syntax.Node, tables []*rel.Table) (*rel.Query, error) {
	b := newBinder(t, tree, tables)
	return b.finish(func() relation { return b.query(tree, nil) })
}

// Whole makes all of a tree one Opaque node, which needs no understanding of it.
func Whole(t *rel.Typist, tree syntax.Node, tables []*rel.Table, reason string) (*rel.Query, error) {
	b := newBinder(t, tree, tables)
	return b.finish(func() relation { return b.newOpaque(tree, nil).finish(reason) })
}

type binder struct {
	*rel.Typist
	tables []*rel.Table
	reads  map[string]int // how often each table's name appears
	shared []*rel.Shared
	steps  int
}

// A relation is a node with the names by which SQL may reach its columns.
type relation struct {
	node   *rel.Node
	fields []field
}

type field struct {
	table, name string // the name is empty if only DuckDB would know it
	column      *rel.Column
	hidden      bool // by USING: reached only through the table's name
}

// mayBeMember reports whether the field may be a struct's, and named after it by unnest.
func (f field) mayBeMember() bool {
	return f.name == "" && f.column.Def != nil && f.column.Def.Expands()
}

func (r relation) columns() []*rel.Column {
	return rel.Each(r.fields, func(f field) *rel.Column { return f.column })
}

func unnamed(columns []*rel.Column) []field {
	return rel.Each(columns, func(c *rel.Column) field { return field{column: c} })
}

// A cte is one WITH entry, linked to those that it can see.
type cte struct {
	name   string
	entry  syntax.Node
	before *cte
	reuse  func() relation // once it is known to be shared
}

func newBinder(t *rel.Typist, tree syntax.Node, tables []*rel.Table) *binder {
	b := &binder{Typist: t, tables: tables, reads: map[string]int{}}
	tree.Walk(func(n syntax.Node) bool {
		b.reads[syntax.Fold(n.Text("table_name"))]++
		return true
	})
	return b
}

// maxSteps bounds the queries and tables that are bound. A short text can ask
// for very many, as each reader of a WITH entry binds it anew.
const maxSteps = 3000

var errTooLarge = errors.New("too many tables and subqueries")

func (b *binder) step() {
	if b.steps++; b.steps > maxSteps {
		panic(errTooLarge)
	}
}

func (b *binder) finish(bind func() relation) (q *rel.Query, err error) {
	defer func() {
		if b.steps > maxSteps {
			q, err = nil, recover().(error)
		}
	}()
	r, err := attempt(bind)
	if err != nil {
		return nil, err
	}
	return &rel.Query{Root: r.node, Columns: r.columns(), Shared: b.shared}, nil
}

// unfollowed is the panic by which binding gives up. Nearly every step may do
// so and only attempt cares, so errors would bury the logic.
type unfollowed string

func (u unfollowed) Error() string { return string(u) }

func giveUp(format string, args ...any) { panic(unfollowed(fmt.Sprintf(format, args...))) }

func must(err error) {
	if err != nil {
		giveUp("SQL that DuckDB could not bind in parts (%v)", err)
	}
}

func attempt[T any](bind func() T) (result T, err error) {
	defer func() {
		switch reason := recover().(type) {
		case nil:
		case unfollowed:
			err = reason
		default:
			panic(reason)
		}
	}()
	return bind(), nil
}

// query binds a query that reads no column of an enclosing one.
func (b *binder) query(n syntax.Node, ctes *cte) relation {
	r, err := attempt(func() relation {
		if collates(n) {
			giveUp("a collation")
		}
		switch n.Text("type") {
		case "SELECT_NODE":
			return b.newBlock(n, ctes, nil).finish()
		case "SET_OPERATION_NODE":
			return b.setOperation(n, with(n, ctes))
		}
		panic(unfollowed("a recursive query"))
	})
	if err != nil {
		return b.opaque(n, ctes, err.Error())
	}
	return r
}

// collates reports whether a collation may be at work. A column's collation is
// not part of its type's name, so it would be lost between stages.
func collates(n syntax.Node) bool {
	return n.Any(func(m syntax.Node) bool {
		return m.Text("class") == "COLLATE" || syntax.Fold(m.Text("alias")) == "collation"
	})
}

func with(n syntax.Node, ctes *cte) *cte {
	for _, entry := range n.Child("cte_map").Children("map") {
		ctes = &cte{name: syntax.Fold(entry.Text("key")), entry: entry.Child("value"), before: ctes}
	}
	return ctes
}

// named reads a table or a WITH entry.
func (b *binder) named(ref syntax.Node, ctes *cte) relation {
	b.step()
	name := syntax.Fold(ref.Text("table_name"))
	for c := ctes; c != nil && ref.Text("schema_name") == ""; c = c.before {
		if c.name == name {
			return b.readCTE(c)
		}
	}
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

// readCTE binds an entry afresh for each reader where that is only a scan.
// Other entries are computed once, so that all readers see the same rows.
func (b *binder) readCTE(c *cte) relation {
	if c.reuse != nil {
		return c.reuse()
	}
	body := c.entry.Child("query_node")
	if body.Text("type") == "RECURSIVE_CTE_NODE" {
		r := b.recursive(c)
		c.reuse = b.share(r)
		return c.reuse()
	}
	r := b.query(body, c.before).renamed("", c.entry.Texts("aliases"))
	costly := false
	r.node.Walk(func(n *rel.Node) {
		costly = costly || n.Op == rel.Join || n.Op == rel.Group || n.Op == rel.Window || n.Op == rel.Opaque ||
			n.Op == rel.Sort && n.Limit != rel.NoLimit
	})
	if b.reads[c.name] == 1 || !costly {
		return r
	}
	c.reuse = b.shareInOrder(r)
	return c.reuse()
}

// recursive binds "WITH RECURSIVE c AS (...) FROM c".
func (b *binder) recursive(c *cte) relation {
	if collates(c.entry) {
		giveUp("a collation")
	}
	n, err := syntax.Parse(b.Ask, fmt.Sprintf("WITH %s AS (SELECT 1) FROM %[1]s", syntax.Name(c.name)))
	must(err)
	n.Child("cte_map").Children("map")[0]["value"] = map[string]any(c.entry)
	return b.newOpaque(n, c.before).finish("a recursive query")
}

// share returns a way to read the same rows many times.
func (b *binder) share(r relation) func() relation {
	shared := &rel.Shared{Node: r.node}
	b.shared = append(b.shared, shared)
	return func() relation {
		reader := relation{fields: slices.Clone(r.fields)}
		for i, f := range r.fields {
			reader.fields[i].column = b.Copy(f.column)
		}
		reader.node = &rel.Node{Op: rel.Reuse, Shared: shared, Out: reader.columns(), From: [][]*rel.Column{r.columns()}}
		reader.node.Sized()
		return reader
	}
}

// shareInOrder is share for rows that may have an order. Stored rows lose it, so
// each reader sorts them again; rewrite drops that where nothing depends on it.
func (b *binder) shareInOrder(r relation) func() relation {
	order, width := r.node.RowOrder(), len(r.fields)
	r.fields = slices.Concat(r.fields, unnamed(rel.Without(rel.Uses(rel.Terms(order)...), r.columns())))
	read := b.share(r)
	return func() relation {
		reader, own := read(), slices.Clone(order)
		for i, o := range own {
			own[i].Expr = o.Expr.Rename(r.columns(), reader.columns())
		}
		return relation{rel.InOrder(reader.node, own), reader.fields[:width]}
	}
}

// renamed gives a relation a table's name, and its first columns new names.
func (r relation) renamed(table string, names []string) relation {
	r.fields = slices.Clone(r.fields)
	taken := map[string]bool{}
	for i := range r.fields {
		f := &r.fields[i]
		f.table = table
		if i < len(names) {
			f.name = names[i]
		}
		for n, stem := 1, f.name; f.name != "" && taken[syntax.Fold(f.name)]; n++ {
			f.name = fmt.Sprintf("%s_%d", stem, n)
		}
		taken[syntax.Fold(f.name)] = true
	}
	return r
}

// need gives up unless the expressions read only the given columns. That is how
// every reference to an enclosing query, but for the forms that become joins,
// comes to light.
func need(columns []*rel.Column, exprs ...*rel.Expr) {
	for _, e := range exprs {
		if !e.Within(columns) {
			giveUp("a correlated subquery that is not a plain join")
		}
	}
}

// compute makes columns of expressions, and a node that has them.
func (b *binder) compute(input *rel.Node, exprs ...*rel.Expr) (*rel.Node, []*rel.Column) {
	need(input.Out, exprs...)
	columns := make([]*rel.Column, len(exprs))
	for i, e := range exprs {
		if first := slices.IndexFunc(exprs, e.Equal); first < i {
			columns[i] = columns[first]
		} else {
			columns[i] = b.Name(e)
		}
	}
	must(b.Type(rel.Merge(columns)...))
	return rel.Extend(input, columns...), columns
}
