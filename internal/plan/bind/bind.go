// Package bind turns a syntax tree into the algebra of package rel: it
// resolves names, finds types, and makes joins of subqueries.
//
// It follows only what it is sure to read as DuckDB does, beginning with the list
// of known shapes in shapes.go. On meeting anything else it gives up on the smallest
// enclosing query that can stand alone, and makes that one Opaque.
// The tree must already have been bound by DuckDB, so
// nothing here looks for the user's mistakes.
package bind

import (
	"errors"
	"fmt"
	"slices"
	"strings"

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
	// sortKeys has the collation's key for each column that stands for a collated key of GROUP BY.
	sortKeys map[*rel.Column]*rel.Expr
}

// A relation is a node with the names by which SQL may reach its columns.
type relation struct {
	node   *rel.Node
	fields []field
}

type field struct {
	table, name string // the name is empty if only DuckDB would know it
	column      *rel.Column
	hidden      bool   // by USING: reached only through the table's name
	using       *merge // if USING has made it of other fields
}

func (f field) isUnnamed() bool { return f.name == "" }

// isUnder reports whether the field can be reached through a table's name or, if that is empty, without one.
func (f field) isUnder(table string) bool {
	return table == "" && !f.hidden || table != "" && syntax.Fold(f.table) == syntax.Fold(table)
}

func (r relation) columns() []*rel.Column {
	return rel.Each(r.fields, func(f field) *rel.Column { return f.column })
}

func unnamed(columns []*rel.Column) []field {
	return rel.Each(columns, func(c *rel.Column) field { return field{column: c} })
}

func newBinder(t *rel.Typist, tree syntax.Node, tables []*rel.Table) *binder {
	b := &binder{Typist: t, tables: tables, reads: map[string]int{}, sortKeys: map[*rel.Column]*rel.Expr{}}
	tree.Walk(func(n syntax.Node) bool {
		b.reads[syntax.Fold(n.Text("table_name"))]++
		return true
	})
	return b
}

var errTooLarge = errors.New("too many tables and subqueries")

func (b *binder) step() {
	if b.steps++; b.steps > maxSteps {
		panic(errTooLarge)
	}
}

func (b *binder) finish(bind func() relation) (q *rel.Query, err error) {
	defer func() { // this panic passes every attempt, since a smaller query would only go on
		if b.steps > maxSteps && recover() != nil {
			q, err = nil, errTooLarge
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
		reason, _, _ := strings.Cut(err.Error(), "\n")
		giveUp("SQL that DuckDB could not bind in parts (%s)", reason)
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
	if unknown := unknownInBlock(n); unknown != "" {
		o := b.newOpaque(n, ctes)
		return o.keepOrder(o.finish("SQL that the planner does not know (" + unknown + ")"))
	}
	if r, ok := b.limitedRecursion(n, ctes); ok {
		return r
	}
	r, err := attempt(func() relation {
		if collatesBeyondTerms(n) {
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
