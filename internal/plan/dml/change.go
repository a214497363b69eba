package dml

// This file rewrites a MERGE. An UPDATE, a DELETE and a TRUNCATE are each a MERGE with one clause.
//
// The query is a UNION ALL of three kinds of rows, told apart by two further columns:
//
//   - markers for the partitions in which a row is updated or deleted;
//   - the rows that remain of those partitions, with their new values, which may be those of another partition;
//   - the rows that are inserted.

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

func (t table) change(ask syntax.Ask, probed Probed) (string, error) {
	if i := max(t.place(piece.MarkerColumn), t.place(piece.ChangedColumn)); i >= 0 {
		return "", refuse("%s needs the name %s for itself; make the table again with another name for that column", t.Statement.Tag(), t.name(i))
	}
	c := changer{table: t, reads: slices.Clone(t.partition)}
	entries, queries := t.sourceEntry(), []string(nil)
	for _, when := range matches {
		switch b, err := t.branchFor(ask, probed, when); {
		case err != nil:
			return "", err
		case len(b.actions) == 0:
		case when == ddl.OnlyInSource:
			queries = append(queries, t.inserted(b))
		default:
			c.add(b)
		}
	}
	switch {
	case len(c.branches)+len(queries) > 1 && expressionsOf(probed.Tree, ddl.Matched)[0].Any(isSubquery):
		// Each kind of match has a join of its own, and they must agree on which rows match.
		return "", refuse("ON cannot have a subquery in a MERGE with several kinds of WHEN; make its value a column of the source")
	case len(c.branches) == 1 && c.branches[0].isLocal:
		entries, queries = append(entries, c.decideInPlace(c.branches[0])...), append(queries, c.countedByPartition()...)
	case len(c.branches) > 0:
		entries, queries = append(entries, c.decideByJoin()...), append(queries, c.countedByRow()...)
	case len(queries) == 0:
		return t.selectRows(nil, "false", "0") + " WHERE false", nil
	}
	return with(entries, strings.Join(queries, "\nUNION ALL ")), nil
}

// selectRows begins one of the queries of the UNION ALL.
func (t table) selectRows(values map[int]string, isMarker, count string) string {
	return fmt.Sprintf("SELECT %s, %s AS %s, CAST(%s AS BIGINT) AS %s", t.row(values), isMarker, piece.MarkerColumn, count, piece.ChangedColumn)
}

func valuesOf(columns []int, value func(int) string) map[int]string {
	values := map[int]string{}
	for _, i := range columns {
		values[i] = value(i)
	}
	return values
}

func (t table) inserted(b branch) string {
	return t.selectRows(valuesOf(t.all(), newValue), "false", "1") + " FROM (" + t.outcomes(b, nil, t.all()) + ")"
}

// A changer writes the part of the query that updates and deletes.
//
// It makes two WITH entries. Decided has each row of the touched partitions: its old values, the number of
// the clause that applies to it, if any, and that clause's new values. Touched has those partitions.
type changer struct {
	table
	branches []branch
	// reads has the columns that the branches depend on, with those of the partition. Assigns has those that any clause sets.
	reads, assigns []int
}

func (c *changer) add(b branch) {
	union := func(a, b []int) []int { return slices.Compact(slices.Sorted(slices.Values(append(a, b...)))) }
	c.branches, c.reads = append(c.branches, b), union(c.reads, b.reads)
	for _, a := range b.actions {
		c.assigns = union(c.assigns, slices.Collect(maps.Keys(a.assigned)))
	}
}

func oldValue(column int) string { return fmt.Sprint("old", column) }

// after gives the values of a decided row that is not deleted.
func (c *changer) after() map[int]string {
	values := valuesOf(c.all(), oldValue)
	for _, i := range c.assigns {
		var setters []string
		for _, b := range c.branches {
			for _, a := range b.actions {
				if a.assigned[i] != "" {
					setters = append(setters, fmt.Sprint(a.number))
				}
			}
		}
		values[i] = fmt.Sprintf("CASE WHEN clause IN (%s) THEN %s ELSE %s END", strings.Join(setters, ", "), newValue(i), oldValue(i))
	}
	return values
}

var isDeleted = fmt.Sprint("clause IS NOT DISTINCT FROM ", deleted)

// countedByPartition gives the queries after decideInPlace, which has counted the rows that change.
func (c *changer) countedByPartition() []string {
	return []string{c.selectRows(c.after(), "false", "0") + " FROM " + own("decided") + " WHERE NOT " + isDeleted, c.markers("changed")}
}

// countedByRow gives the queries after decideByJoin, where only the last join finds how many rows change.
// To add them up would take that join twice and one more stage, so each row has its own count, and a deleted one becomes a marker.
func (c *changer) countedByRow() []string {
	values := c.after()
	for i, value := range values {
		if !slices.Contains(c.partition, i) {
			values[i] = fmt.Sprintf("CASE WHEN NOT %s THEN %s END", isDeleted, value)
		}
	}
	return []string{c.selectRows(values, isDeleted, "clause IS NOT NULL") + " FROM " + own("decided"), c.markers("0")}
}

func (c *changer) markers(count string) string {
	return c.selectRows(valuesOf(c.partition, oldValue), "true", count) + " FROM " + own("touched")
}

// withOld is a subquery of some of the table's columns, by their oldValue, and some more expressions.
// It names them from outside, since the user's expressions could see an alias.
func (t table) withOld(columns []int, expressions, names, from, where string) string {
	selected := each(columns, func(i int) string { return sqltext.Name(t.Alias) + "." + t.name(i) })
	return fmt.Sprintf("(SELECT %s FROM %s WHERE %s) AS found(%s)",
		strings.Join(append(selected, expressions), ", "), from, where, strings.Join(append(each(columns, oldValue), names), ", "))
}

// touched makes the WITH entry of the partitions in which some clause applies to a row.
func (c *changer) touched(from string) string {
	return own("touched") + " AS (" + grouped(each(c.partition, oldValue), nil, []string{"count(*) AS changed"}, from+" WHERE clause IS NOT NULL") + ")"
}

// grouped selects keys and aggregates, and groups by further terms too. Even with no key it gives no row for none.
func grouped(keys, further, aggregates []string, from string) string {
	query := "SELECT " + strings.Join(slices.Concat(keys, aggregates), ", ") + " FROM " + from
	if len(keys)+len(further) == 0 {
		return query + " HAVING count(*) > 0"
	}
	return query + " GROUP BY " + strings.Join(slices.Concat(keys, further), ", ")
}

// isTouched keeps the rows of a withOld whose partitions are touched.
func (c *changer) isTouched() string {
	same := each(c.partition, func(i int) string { return fmt.Sprintf("touched.%s IS NOT DISTINCT FROM found.%[1]s", oldValue(i)) })
	return fmt.Sprintf("EXISTS (SELECT 1 FROM %s AS touched WHERE %s)", own("touched"), and(same...))
}

// decideInPlace computes each row's outcome where the row lies. It may try a condition twice, since that depends only on the row.
func (c *changer) decideInPlace(b branch) []string {
	clause, where := b.chosen(action.numberOrError)
	outcome := fmt.Sprintf("CASE WHEN %s THEN %s END", and(b.where), b.firstThatApplies(c.outcome(c.assigns)))
	return []string{
		c.touched(c.withOld(c.partition, clause, "clause", b.from, and(b.partitions, where))),
		fmt.Sprintf("%s AS (SELECT %s, %s FROM %s WHERE %s)", own("decided"), list(c.all(), oldValue), unpacked(c.assigns),
			c.withOld(c.all(), outcome, own("outcome"), b.from, b.partitions), c.isTouched()),
	}
}

// decideByJoin is for a statement that reads other rows too.
//
// Rows have no ids, and may be duplicates. But rows that agree in the columns that the statement reads have the same outcome. So only
// those columns meet the source, and each of their combinations that changes gets one outcome. The touched partitions are then joined to that.
// Every condition and value is computed in one place, so a subquery with several right answers cannot lose or double a row.
func (c *changer) decideByJoin() []string {
	var tried, filters, same []string
	for _, b := range c.branches {
		tried, filters = append(tried, c.outcomes(b, c.reads, c.assigns)), append(filters, b.partitions)
	}
	for _, i := range c.reads {
		here := "found." + oldValue(i)
		same = append(same, here+" IS NOT DISTINCT FROM changes."+oldValue(i))
		if c.needsSpelling(i) {
			same = append(same, c.spelling(here, i)+" IS NOT DISTINCT FROM changes."+oldSpelling(i))
		}
	}
	rows := c.withOld(c.all(), "true", "present", c.Statement.Target(), or(filters...))
	selected := append(each(c.all(), func(i int) string { return "found." + oldValue(i) }), each(c.assigns, newValue)...)
	return []string{
		own("changes") + " AS (" + c.oneOutcomeEach(strings.Join(tried, " UNION ALL ")) + ")",
		c.touched(own("changes")),
		fmt.Sprintf("%s AS (SELECT %s, clause FROM (SELECT * FROM %s WHERE %s) AS found LEFT JOIN %s AS changes ON %s)",
			own("decided"), strings.Join(selected, ", "), rows, c.isTouched(), own("changes"), and(same...)),
	}
}

// oneOutcomeEach drops repeated outcomes, and fails if a row has two that differ. DuckDB would take either.
func (c *changer) oneOutcomeEach(tried string) string {
	keys, outcome, spelled := each(c.reads, oldValue), append(each(c.assigns, newValue), "clause"), []string{"*"}
	for _, i := range c.all() {
		if c.needsSpelling(i) && slices.Contains(c.reads, i) {
			keys, spelled = append(keys, oldSpelling(i)), append(spelled, c.spelling(oldValue(i), i)+" AS "+oldSpelling(i))
		}
		if c.needsSpelling(i) && slices.Contains(c.assigns, i) {
			outcome = append(outcome, c.spelling(newValue(i), i))
		}
	}
	values := each(c.assigns, func(i int) string { // a group's values are all alike
		if rel.NestsFloat(c.Columns[i].Type) { // any_value would drop the sign of a zero within it
			return fmt.Sprintf("list(%s)[1] AS %[1]s", newValue(i))
		}
		return fmt.Sprintf("any_value(%s) AS %[1]s", newValue(i))
	})
	distinct := grouped(keys, outcome, append(each(c.assigns, func(i int) string {
		if c.needsSpelling(i) { // a key of GROUP BY may come out as any value that equals it
			return values[slices.Index(c.assigns, i)]
		}
		return newValue(i)
	}), "clause"), fmt.Sprintf("(SELECT %s FROM (%s))", strings.Join(spelled, ", "), tried))
	counted := grouped(keys, nil, append(values, "min(clause) AS clause", "count(*) AS outcomes"), "("+distinct+")")
	return fmt.Sprintf("SELECT * FROM (%s) WHERE CASE WHEN outcomes > 1 THEN error(%s) ELSE true END", counted, c.ambiguity())
}

// ambiguity is an expression for the message about a row with two outcomes.
func (c *changer) ambiguity() string {
	parts := []string{sqltext.Quote(fmt.Sprintf("several source rows match one row of %s, and would change it in different ways; "+
		"keep one source row for each, as with QUALIFY row_number() OVER (...) = 1", c.Statement.Key()))}
	before := ". That row has "
	for _, i := range c.reads {
		parts = append(parts, sqltext.Quote(before+c.Columns[i].Name+" = "), fmt.Sprintf("coalesce(left(CAST(%s AS VARCHAR), 60), 'NULL')", oldValue(i)))
		before = ", "
	}
	return "concat(" + strings.Join(parts, ", ") + ")"
}

// needsSpelling reports whether a column can have values that are equal and yet differ, as 0.0 and -0.0 or a month and 30 days do.
func (c *changer) needsSpelling(column int) bool { return !rel.IsPlain(c.Columns[column].Type) }

// spelling is an expression that tells such values apart.
func (c *changer) spelling(value string, column int) string {
	if rel.IsFloat(c.Columns[column].Type) {
		return "signbit(" + value + ")"
	}
	return "CAST(" + value + " AS VARCHAR)"
}

func oldSpelling(column int) string { return fmt.Sprint("spelling", column) }
