package dml

// This file lets one outer join find both the rows that a MERGE updates and those that it inserts. That is one stage where two joins take four.

import (
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// A joinKey has the places of a column of the table and one of the source that the statement's condition holds equal. Both are -1 if there are none.
type joinKey struct{ column, source int }

func (k joinKey) old() []string {
	if k.column < 0 {
		return nil
	}
	return []string{oldValue(k.column)}
}

// joinKey prefers a column that is not the partition's, since it has more values.
func (c changer) joinKey() joinKey {
	var keys []joinKey
	for _, name := range c.Using {
		keys = append(keys, joinKey{c.place(name), c.sourcePlace(name)})
	}
	for terms := expressionsOf(c.probed.Tree, ddl.Matched)[:1]; len(terms) > 0; terms = terms[1:] {
		switch term := terms[0]; term.Text("type") {
		case "CONJUNCTION_AND":
			terms = slices.Concat(terms, term.Children("children"))
		case "COMPARE_EQUAL", "COMPARE_NOT_DISTINCT_FROM":
			keys = append(keys, c.keyOf(term.Child("left"), term.Child("right")), c.keyOf(term.Child("right"), term.Child("left")))
		}
	}
	keys = slices.DeleteFunc(keys, func(k joinKey) bool { return k.column < 0 || k.source < 0 || !rel.IsPlain(c.Columns[k.column].Type) })
	if i := slices.IndexFunc(keys, func(k joinKey) bool { return !slices.Contains(c.partition, k.column) }); i >= 0 {
		return keys[i]
	}
	return append(keys, joinKey{-1, -1})[0]
}

func (c changer) keyOf(own, other syntax.Node) joinKey {
	ownName, isOwn := c.columnOf(own)
	otherName, isOwnToo := c.columnOf(other)
	if !isOwn || isOwnToo {
		return joinKey{-1, -1}
	}
	return joinKey{c.place(ownName), c.sourcePlace(otherName)}
}

// columnOf gives the name of the column that an expression is, if any, and says whether that is the table's.
func (c changer) columnOf(e syntax.Node) (name string, isOwn bool) {
	switch path := e.Texts("column_names"); {
	case e.Text("class") != "COLUMN_REF":
		return "", false
	case len(path) == 1:
		return path[0], c.place(path[0]) >= 0
	default:
		qualifier := strings.TrimPrefix(syntax.Fold(strings.Join(path[:len(path)-1], ".")), "main.")
		if isOwn = sqltext.SameName(qualifier, c.Alias); !isOwn && c.Statement.Verb == ddl.Merge && !sqltext.SameName(qualifier, c.SourceAlias) {
			return "", false // a field of a struct
		}
		return path[len(path)-1], isOwn
	}
}

func (c changer) sourcePlace(name string) int {
	return slices.IndexFunc(c.probed.Columns[len(matches):], func(other string) bool { return sqltext.SameName(name, other) })
}

// fitsOneJoin reports whether upserted would give each expression the meaning that it has in the statement.
func (c changer) fitsOneJoin(key joinKey) bool {
	if key.column < 0 {
		return false
	}
	own, other := c.Columns[key.column].Type, c.probed.Types[len(matches)+key.source]
	isUnclear := func(when ddl.Match, names ...string) bool {
		return slices.ContainsFunc(expressionsOf(c.probed.Tree, when), func(e syntax.Node) bool {
			return e.Any(isSubquery) || e.Any(isPython) || slices.ContainsFunc(names, func(name string) bool { return readsBare(e, name) })
		})
	}
	// A subquery or a Python function might give another answer each time that its condition is tried. A column of USING would be the source's, and not the table's.
	return (own == other || rel.IsInteger(own) && rel.IsInteger(other)) && !isUnclear(ddl.Matched, c.Using...) && !isUnclear(ddl.OnlyInSource, c.SourceAlias)
}

// upserted gives decided rows for the matched clauses and the inserting ones. It computes the latter outside the join, where they see only the source.
func (c changer) upserted(key joinKey) string {
	matched, inserted, source := c.branches[ddl.Matched], c.branches[ddl.OnlyInSource], sqltext.Name(c.SourceAlias)
	partner := source + "." + sqltext.Name(c.probed.Columns[len(matches)+key.source])
	inner := []string{source + ".*", c.rowNumber() + " AS " + own("dead"), "coalesce(" + c.qualified(key.column) + ", " + partner + ") AS " + own("key")}
	outer, names := []string{own("dead"), own("key")}, []string{"dead", "shared_key"}
	decide := func(name, ifMatched, ifNot string) {
		inner = append(inner, fmt.Sprintf("CASE WHEN %s IS NOT NULL THEN %s END AS %s", c.rowNumber(), ifMatched, own(name)))
		outer = append(outer, fmt.Sprintf("CASE WHEN %s IS NULL THEN %s ELSE %s END", own("dead"), ifNot, own(name)))
		names = append(names, name)
	}
	decide("clause", matched.chosen(action.numberOrError), inserted.chosen(action.numberOrError))
	for _, i := range c.all() {
		decide(newValue(i), c.valueBy(matched, i), c.valueBy(inserted, i))
		inner, outer, names = append(inner, c.qualified(i)+" AS "+own(oldValue(i))), append(outer, own(oldValue(i))), append(names, oldValue(i))
	}
	joined := fmt.Sprintf("SELECT %s FROM %s LEFT JOIN %s%s WHERE %s",
		strings.Join(inner, ", "), c.source(), c.target(), c.joinCondition(), unless(c.rowNumber()+" IS NULL", matched.loneCondition()))
	return fmt.Sprintf("SELECT * FROM (SELECT %s FROM (%s) AS %s WHERE %s) AS found(%s) WHERE clause IS NOT NULL",
		strings.Join(outer, ", "), joined, source, unless(own("dead")+" IS NOT NULL", inserted.loneCondition()), strings.Join(names, ", "))
}

// valueBy is what a branch sets a column to.
func (c changer) valueBy(b branch, column int) string {
	if !slices.Contains(b.assigns, column) {
		return c.orNull(nil, column)
	}
	return b.chosen(func(a action) string { return c.orNull(a.assigned, column) })
}

// unless does not try a condition on the rows that are exempt from it.
func unless(exempt, condition string) string {
	if condition == "" {
		return "true"
	}
	return fmt.Sprintf("CASE WHEN %s THEN true WHEN (%s) THEN true ELSE false END", exempt, condition)
}
