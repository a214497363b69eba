package ddl

import (
	"cmp"
	"strings"

	"braid/internal/base/sqltext"
)

// A Write is what an INSERT, UPDATE, DELETE, TRUNCATE or MERGE says. Its queries and expressions are text.
type Write struct {
	// With is the statement's leading WITH and its entries, or empty.
	With string
	// Alias is the name by which expressions know the table.
	Alias string

	// Into says which columns an INSERT fills. Its rows are the Values if it has a plain list of them, and otherwise the Source.
	Into   Columns
	Values [][]string
	// Overwrite is set for INSERT OVERWRITE, and Partition has its PARTITION clause.
	Overwrite bool
	Partition []PartitionValue

	// Source is an INSERT's query, or what follows the FROM of an UPDATE or the USING of a DELETE.
	// For a MERGE it is one table, function or subquery, which is known as SourceAlias and may have its first columns renamed.
	Source        string
	SourceAlias   string
	SourceColumns []string
	// On is the WHERE of an UPDATE or a DELETE, or the ON of a MERGE, which may have Using instead.
	On    string
	Using []string
	// Clauses are those of a MERGE. An UPDATE, a DELETE and a TRUNCATE have one, for the Matched rows.
	Clauses []Clause
}

// Columns says where values go: to the Names, to the columns of the same names, or else to all columns in order.
type Columns struct {
	Names  []string
	ByName bool
}

// A PartitionValue is one item of a PARTITION clause. Its Value is empty if the query gives the column.
type PartitionValue struct{ Column, Value string }

// A Match says which rows a Clause is about.
type Match string

// These are spelled as in a MERGE.
const (
	Matched      Match = "MATCHED"
	OnlyInSource Match = "NOT MATCHED"
	OnlyInTarget Match = "NOT MATCHED BY SOURCE"
)

// Besides Insert, Update and Delete, a Clause may do these.
const (
	Nothing Verb = "DO NOTHING"
	Fail    Verb = "ERROR"
)

// A Clause is one WHEN of a MERGE.
type Clause struct {
	When      Match
	Condition string
	Then      Verb
	Into      Columns
	// Values are expressions, and DEFAULT is given as NULL. For Fail, the only one is the message, if there is any.
	Values []string
	// FromSource says that the values are the source's columns.
	FromSource bool
}

// Target is a Write's table as an item of FROM.
func (s Statement) Target() string {
	name := sqltext.Name(s.Name)
	if s.Schema != "" {
		name = sqltext.Name(s.Schema) + "." + name
	}
	if s.Write.Alias == s.Name { // an alias would hide schema.table.column
		return name
	}
	return name + " AS " + sqltext.Name(s.Write.Alias)
}

// Reads gives a query that names every table which the statement reads, or nothing if it reads none.
// That of a Write can be parsed, but not run.
func (s Statement) Reads() string {
	w := s.Write
	if w == nil {
		return s.Query
	}
	values, from := []string{cmp.Or(w.On, "true")}, s.Target()
	for _, row := range w.Values {
		values = append(values, row...)
	}
	for _, c := range w.Clauses {
		values = append(append(values, cmp.Or(c.Condition, "true")), c.Values...)
	}
	if s.Verb == Insert {
		from = "(" + cmp.Or(w.Source, "SELECT 1") + ")"
	} else if w.Source != "" {
		from += ", " + w.Source
	}
	return w.With + " SELECT (" + strings.Join(values, "), (") + ") FROM " + from
}
