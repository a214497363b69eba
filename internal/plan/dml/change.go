package dml

// This file rewrites a MERGE. An UPDATE, a DELETE and a TRUNCATE are each a MERGE with one clause.
//
// The query gives one row for each row that changes, with the columns that package piece lists. An updated row names the one that it
// replaces, and a deleted one is a marker that does so. A DELETE whose condition holds for whole partitions gives a marker for each of those.

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

var reserved = []string{piece.MarkerColumn, piece.ChangedColumn, piece.DeadColumn, piece.DeadPartitionColumn, piece.RowColumn}

func (t table) change(ask syntax.Ask, probed Probed) (string, error) {
	for _, name := range reserved {
		if i := t.place(name); i >= 0 {
			return "", refuse("%s needs the name %s for itself; make the table again with another name for that column", t.Statement.Tag(), t.name(i))
		}
	}
	if t.deletesPartitions(probed) {
		return t.partitionMarkers(), nil
	}
	c := changer{table: t, probed: probed, branches: map[ddl.Match]branch{}}
	for _, when := range matches {
		if b, err := c.branchFor(ask, when); err != nil {
			return "", err
		} else if len(b.actions) > 0 {
			c.branches[when] = b
		}
	}
	if len(c.branches) > 1 && expressionsOf(probed.Tree, ddl.Matched)[0].Any(isSubquery) {
		// Each kind of match may have a join of its own, and they must agree on which rows match.
		return "", refuse("ON cannot have a subquery in a MERGE with several kinds of WHEN; make its value a column of the source")
	} else if len(c.branches) > 1 && expressionsOf(probed.Tree, ddl.Matched)[0].Any(isPython) {
		return "", refuse("ON cannot call a Python function in a MERGE with several kinds of WHEN; make its value a column of the source")
	} else if len(c.branches) == 0 {
		return t.partitionMarkers() + " LIMIT 0", nil
	}
	return with(t.sourceEntry(), strings.Join(c.queries(), "\nUNION ALL ")), nil
}

// partitionMarkers counts the rows of each partition that the statement's condition holds for.
func (t table) partitionMarkers() string {
	columns := each(t.partition, t.qualified)
	tail := " HAVING count(*) > 0"
	if len(columns) > 0 {
		tail = " GROUP BY " + strings.Join(columns, ", ")
	}
	where := "false"
	if t.Statement.Verb != ddl.Merge {
		where = and(t.On)
	}
	counts := fmt.Sprintf("(SELECT %s FROM %s WHERE %s%s) AS counts(%s)",
		strings.Join(append(columns, "count(*)"), ", "), t.Statement.Target(), where, tail, strings.Join(append(each(t.partition, oldValue), "changed"), ", "))
	return fmt.Sprintf("SELECT %s, true AS %s, changed AS %s FROM %s", t.row(valuesOf(t.partition, oldValue)), piece.MarkerColumn, piece.ChangedColumn, counts)
}

func valuesOf(columns []int, value func(int) string) map[int]string {
	values := map[int]string{}
	for _, i := range columns {
		values[i] = value(i)
	}
	return values
}

// A changer writes the query of a statement that changes single rows.
//
// It first makes queries of decided rows. Each has the table's row, if there is one: its oldValues, and its number as dead.
// It also has the number of the clause that applies, and that clause's newValues. The planner drops the columns that go unused.
type changer struct {
	table
	probed   Probed
	branches map[ddl.Match]branch
}

func oldValue(column int) string { return fmt.Sprint("old", column) }

// queries has one for each join that the statement needs.
func (c changer) queries() (queries []string) {
	matched, isMatched := c.branches[ddl.Matched]
	inserted, isInserted := c.branches[ddl.OnlyInSource]
	key := c.joinKey()
	switch {
	case isMatched && isInserted && c.fitsOneJoin(key):
		both := slices.Concat(matched.actions, inserted.actions)
		queries, isInserted = append(queries, c.output(c.oneEach(c.upserted(key), matched, "shared_key"), both)), false
	case isMatched && c.Source != "":
		queries = append(queries, c.output(c.oneEach(c.decided(matched), matched, key.old()...), matched.actions))
	case isMatched:
		queries = append(queries, c.output(c.decided(matched), matched.actions))
	}
	if isInserted {
		queries = append(queries, c.output(c.decided(inserted), inserted.actions))
	}
	if b, found := c.branches[ddl.OnlyInTarget]; found {
		queries = append(queries, c.output(c.decided(b), b.actions))
	}
	return queries
}

// output makes the statement's rows of decided ones, to which some actions apply.
func (c changer) output(decided string, actions []action) string {
	isMarker, terms := "false", []string{"''"}
	if slices.ContainsFunc(actions, action.deletes) {
		isMarker = fmt.Sprint("clause = ", deleted)
	}
	if len(c.partition) > 0 {
		terms = each(c.partition, func(i int) string { return piece.PartitionTermSQL(c.Columns[i], oldValue(i)) })
	}
	return fmt.Sprintf("SELECT %s, %s AS %s, CAST(1 AS BIGINT) AS %s, dead AS %s, %s AS %s FROM (%s)",
		c.row(valuesOf(c.all(), func(i int) string { return c.after(i, actions) })), isMarker, piece.MarkerColumn, piece.ChangedColumn,
		piece.DeadColumn, strings.Join(terms, " || '/' || "), piece.DeadPartitionColumn, decided)
}

// after is a column's value in a decided row. It is NULL in a marker, so that no value outlives its row there.
// It depends on the clause only where it must, since it then has the lineage of the clauses' conditions, and so their residency.
func (c changer) after(column int, actions []action) string {
	var keepers []string
	for _, a := range actions {
		if a.Then == ddl.Update && a.assigned[column] == "" {
			keepers = append(keepers, fmt.Sprint(a.number))
		}
	}
	changes := func(a action) bool {
		return a.Then == ddl.Update && a.assigned[column] != "" || a.deletes() && !slices.Contains(c.partition, column)
	}
	isKept := "clause IN (" + strings.Join(keepers, ", ") + ")"
	switch {
	case len(keepers) == 0:
		return newValue(column)
	case slices.ContainsFunc(actions, changes):
	case slices.ContainsFunc(actions, func(a action) bool { return a.Then == ddl.Insert }):
		isKept = "dead IS NOT NULL"
	default:
		return oldValue(column)
	}
	return fmt.Sprintf("CASE WHEN %s THEN %s ELSE %s END", isKept, oldValue(column), newValue(column))
}

// decided is a query for the rows to which a branch does something.
//
// A lone action needs no struct. Its columns then keep their own lineage, so a residency rule for one does not spread to the others.
func (c changer) decided(b branch) string {
	old, oldNames := c.oldRow(b.when != ddl.OnlyInSource)
	computed := b.chosen(c.outcome(b.assigns))
	names, selected := own("outcome"), unpacked(b.assigns)
	if a := b.actions[0]; len(b.actions) == 1 {
		values := each(b.assigns, func(i int) string { return c.orNull(a.assigned, i) })
		computed, names = strings.Join(append([]string{a.numberOrError()}, values...), ", "), strings.Join(fieldsOf(b.assigns), ", ")
		selected = names
	}
	for _, i := range c.all() {
		if !slices.Contains(b.assigns, i) {
			selected += ", " + c.orNull(nil, i) + " AS " + newValue(i)
		}
	}
	// The columns are named from outside, since the user's expressions could see an alias.
	return fmt.Sprintf("SELECT %s, %s FROM (SELECT %s, %s FROM %s WHERE %s) AS found(%[1]s, %[7]s) WHERE %s",
		oldNames, selected, old, computed, b.from, and(b.partitions, b.where, b.loneCondition()), names, b.applies())
}

// oldRow gives a select list of the table's row, or of NULLs if there is none, and the names of those columns in a decided row.
func (c changer) oldRow(exists bool) (selected, names string) {
	names = list(c.all(), oldValue) + ", dead"
	if !exists {
		return list(c.all(), func(i int) string { return c.orNull(nil, i) }) + ", CAST(NULL AS BIGINT)", names
	}
	return list(c.all(), c.qualified) + ", " + c.rowNumber(), names
}

func (c changer) rowNumber() string {
	if c.Describes {
		return "CAST(0 AS BIGINT)"
	}
	return sqltext.Name(c.Alias) + "." + piece.RowColumn
}

// oneEach keeps one decided row for each of the table's, and fails if two differ. DuckDB would take either.
// The key follows from that row, and lets the planner look for them in the stage of the join.
func (c changer) oneEach(decided string, b branch, key ...string) string {
	compared := []string{"clause"}
	for _, i := range b.assigns {
		if compared = append(compared, newValue(i)); !rel.IsPlain(c.Columns[i].Type) {
			compared = append(compared, c.spelling(newValue(i), i))
		}
	}
	over := " OVER (PARTITION BY " + strings.Join(append(key, "dead"), ", ") + ")"
	differs := each(compared, func(value string) string { return "first_value(" + value + ")" + over + " IS DISTINCT FROM " + value })
	return fmt.Sprintf("SELECT * FROM (%s) QUALIFY CASE WHEN dead IS NULL THEN true WHEN %s THEN error(%s) ELSE row_number()%s = 1 END",
		decided, or(differs...), c.ambiguity(b), over)
}

// ambiguity is an expression for the message about a row with two outcomes.
func (c changer) ambiguity(b branch) string {
	parts := []string{sqltext.Quote(fmt.Sprintf("several source rows match one row of %s, and would change it in different ways; "+
		"keep one source row for each, as with QUALIFY row_number() OVER (...) = 1", c.Statement.Key()))}
	before := ". That row has "
	for _, i := range c.all() {
		if slices.Contains(b.reads, i) || slices.Contains(c.partition, i) {
			parts = append(parts, sqltext.Quote(before+c.Columns[i].Name+" = "), fmt.Sprintf("coalesce(left(CAST(%s AS VARCHAR), 60), 'NULL')", oldValue(i)))
			before = ", "
		}
	}
	return "concat(" + strings.Join(parts, ", ") + ")"
}

// spelling is an expression that tells apart values which are equal and yet differ, as 0.0 and -0.0 or a month and 30 days do.
func (c changer) spelling(value string, column int) string {
	if rel.IsFloat(c.Columns[column].Type) {
		return "signbit(" + value + ")"
	}
	return "CAST(" + value + " AS VARCHAR)"
}
