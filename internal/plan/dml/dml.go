// Package dml rewrites INSERT, UPDATE, DELETE, TRUNCATE and MERGE as one SELECT, which gives the rows to write.
//
// That is done once, when the statement is submitted. The SELECT is then expanded, checked and planned as any other.
// It has the table's columns, cast to their types. That of an INSERT has no more (insert.go). That of the other
// statements has only the rows that change, and also says which of the table's rows those replace (change.go).
//
// The user's expressions are copied as text. What must be known of them comes from a first query, the Probe,
// which is bound and never run. The package's test plays each statement on DuckDB's own tables too.
package dml

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// A Request is a statement that has a Write, with its table.
type Request struct {
	// Statement has the schema in which the table was found.
	Statement     ddl.Statement
	Columns       []piece.Column
	PartitionedBy []string
	// Describes says that the query is only to be bound, over tables that have no piece.RowColumn, for the types of its parameters.
	Describes bool
}

// A Result is a statement's query.
type Result struct {
	SQL string
	// A Dynamic overwrite replaces the partitions that its rows have. Any other replaces those that have the Fixed values.
	Dynamic bool
	Fixed   []Fixed
	// DeletesBy has the columns that a DELETE's condition reads, if all are partition columns. It would take any row with the same values in those.
	DeletesBy []string
}

// Fixed is an expression for the value of a partition column.
type Fixed struct {
	Column piece.Column
	Value  string
}

// Probed is what DuckDB says of a statement's Probe, once its views and macros have been written out.
type Probed struct {
	Tree syntax.Node
	// Columns and Types are those of its result.
	Columns, Types []string
}

// Rewrite gives a statement's query. An error is a *syntax.Refusal, or one of ask's.
func Rewrite(ask syntax.Ask, req Request, probed Probed) (res Result, err error) {
	t := table{Request: req, Write: req.Statement.Write}
	if t.partition, err = t.places(req.PartitionedBy); err != nil {
		return res, err
	}
	if req.Statement.Verb == ddl.Insert {
		res, err = t.insert(probed.Columns)
	} else {
		res.SQL, err = t.change(ask, probed)
		res.DeletesBy = t.deletesBy(probed)
	}
	res.SQL = under(t.With, res.SQL)
	return res, err
}

// under puts a query below the statement's WITH. The two lists of entries stay apart, since the user's may be RECURSIVE.
func under(with, query string) string {
	if sqltext.OneLine(with) == "" {
		return query
	}
	return with + " SELECT * FROM (" + query + ")"
}

// A table is a statement's target. Its columns are known by their places.
type table struct {
	Request
	*ddl.Write
	partition []int
}

func refuse(format string, args ...any) error {
	return &syntax.Refusal{Reason: fmt.Sprintf(format, args...)}
}

// place gives -1 if there is no such column.
func (t table) place(name string) int {
	return slices.IndexFunc(t.Columns, func(c piece.Column) bool { return sqltext.SameName(c.Name, name) })
}

func (t table) places(names []string) (places []int, _ error) {
	for _, name := range names {
		i := t.place(name)
		if i < 0 {
			return nil, refuse("Binder Error: table %s has no column named %q", t.Statement.Key(), name)
		} else if slices.Contains(places, i) {
			return nil, refuse("Binder Error: the column %q is named twice", name)
		}
		places = append(places, i)
	}
	return places, nil
}

func (t table) all() (places []int) {
	for i := range t.Columns {
		places = append(places, i)
	}
	return places
}

// filled gives the columns to which so many values go. Without names, those are the open columns in order.
func (t table) filled(names []string, values int, open []int) ([]int, error) {
	places, err := t.places(names)
	if err != nil {
		return nil, err
	} else if len(names) == 0 && values > 0 { // DEFAULT VALUES fills none
		places = open
	}
	if i := slices.IndexFunc(places, func(place int) bool { return !slices.Contains(open, place) }); i >= 0 {
		return nil, refuse("PARTITION has a value for the column %q, so the rows must leave it out", names[i])
	} else if values != len(places) {
		return nil, refuse("Binder Error: the statement fills %d columns of %s (%s), but gives %d values",
			len(places), t.Statement.Key(), list(places, t.name), values)
	}
	return places, nil
}

// assign gives the value for each column that gets one, cast to its type.
func (t table) assign(names, values []string, open []int) (map[int]string, error) {
	places, err := t.filled(names, len(values), open)
	return valuesOf(places, func(i int) string { return t.cast(values[slices.Index(places, i)], i) }), err
}

func (t table) name(i int) string { return sqltext.Name(t.Columns[i].Name) }

func (t table) qualified(i int) string { return sqltext.Name(t.Alias) + "." + t.name(i) }

func (t table) cast(value string, i int) string {
	cast := "CAST((" + value + ") AS " + t.Columns[i].Type + ")"
	if t.Columns[i].Type == "VARCHAR" && slices.Contains(t.partition, i) {
		return "decode(encode(" + cast + "))" // a cast keeps a collation, under which 'a' and 'A' could be taken for one partition
	}
	return cast
}

// orNull gives a column's value among some that were assigned.
func (t table) orNull(assigned map[int]string, i int) string {
	if value, given := assigned[i]; given {
		return value
	}
	return t.cast("NULL", i)
}

// row is a select list of all the table's columns.
func (t table) row(assigned map[int]string) string {
	return list(t.all(), func(i int) string { return t.orNull(assigned, i) + " AS " + t.name(i) })
}

func each[T any](items []T, text func(T) string) (texts []string) {
	for _, item := range items {
		texts = append(texts, text(item))
	}
	return texts
}

func list[T any](items []T, text func(T) string) string { return strings.Join(each(items, text), ", ") }

// own is the name of something that the rewrite adds. The user's expressions can see such names, so they are odd ones.
func own(what ...any) string { return sqltext.Name("braid: " + fmt.Sprint(what...)) }
