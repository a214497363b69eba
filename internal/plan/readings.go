package plan

// Words such as current_date and user read the clock or the session, unless a column or an alias in
// scope has their name. DuckDB's rules for that differ from clause to clause, so it is asked.

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// fixReadings gives each reading of the clock or the session in a tree the value that it had at submission.
func (d *duck) fixReadings(tree syntax.Node, q Query, tables []Table) error {
	values := syntax.Clock(q.Now, q.TimeZone).WithUser(q.User)
	// Calls go first, so that only words are left to read anything.
	if err := values.Fix(d.ask, tree, func(syntax.Node) bool { return false }); err != nil {
		return err
	}
	words := values.Words(tree)
	inDoubt := func(word syntax.Node) bool { return mayBeColumn(syntax.WordOf(word), tree, tables) }
	reads := slices.Repeat([]bool{true}, len(words))
	if slices.ContainsFunc(words, inDoubt) {
		if some, err := d.readsSession(tree, tables); err != nil || !some {
			return err
		}
		for i, word := range words {
			var err error
			if inDoubt(word) {
				if reads[i], err = d.wordReads(tree, tables, values, i); err != nil {
					return err
				}
			}
		}
	}
	return fixWords(d.ask, tree, values, func(i int) bool { return reads[i] })
}

// fixWords fixes some of a tree's Words, which are picked by their place among those.
func fixWords(ask syntax.Ask, tree syntax.Node, values syntax.Readings, picked func(int) bool) error {
	i := -1
	return values.Fix(ask, tree, func(syntax.Node) bool {
		i++
		return picked(i)
	})
}

// mayBeColumn errs towards yes.
func mayBeColumn(word string, tree syntax.Node, tables []Table) bool {
	has := func(text string) bool { return strings.Contains(syntax.Fold(text), word) }
	for _, t := range tables {
		if has(t.Name) || slices.ContainsFunc(t.Columns, func(c piece.Column) bool { return has(c.Name) || has(c.Type) }) {
			return true
		}
	}
	isWord := func(item syntax.Node) bool { return syntax.WordOf(item) == word }
	return syntax.MayName(tree, word) || tree.Any(func(n syntax.Node) bool { return slices.ContainsFunc(n.Children("select_list"), isWord) })
}

// wordReads reports whether one of a tree's Words is a reading. It takes the others out of the way: as
// the readings that they most likely are, or failing that as NULLs, which fit nearly anywhere.
func (d *duck) wordReads(tree syntax.Node, tables []Table, values syntax.Readings, place int) (bool, error) {
	for _, others := range []syntax.Readings{values, values.Nulls()} {
		probe := tree.Clone()
		if err := fixWords(d.ask, probe, others, func(i int) bool { return i != place }); err != nil {
			return false, err
		}
		if reads, err := d.readsSession(probe, tables); err == nil {
			return reads, nil
		}
	}
	return false, &Refusal{Reason: fmt.Sprintf("%s is both a function and, it seems, a column in this query; "+
		"give the column another name, or write it as table.column", syntax.WordOf(values.Words(tree)[place]))}
}

// sessionFunctions are those that DuckDB calls for a word that is no column.
var sessionFunctions = strings.Fields(`current_date get_current_time get_current_timestamp current_localtime current_localtimestamp
	current_user current_role session_user user current_catalog current_schema`)

// readsSession reports whether DuckDB takes any word of a query for a reading. It binds the query while
// each of the sessionFunctions is hidden by a macro that cannot be bound, and looks at the error.
func (d *duck) readsSession(tree syntax.Node, tables []Table) (bool, error) {
	const gone = "braid_reads_session"
	sql, err := syntax.Print(d.ask, tree)
	if err != nil {
		return false, err
	}
	hide, restore := "CREATE TEMP VIEW "+gone+" AS SELECT 1;", ""
	for _, function := range sessionFunctions {
		hide += "CREATE TEMP MACRO " + sqltext.Name(function) + "() AS (FROM " + gone + ");"
		restore += "DROP MACRO temp.main." + sqltext.Name(function) + ";"
	}
	script := emptyViews(tables) + hide + "DROP VIEW " + gone
	rows, err := d.recall(piece.Name(script, sql, d.zone), func() ([][]string, error) {
		if err := d.db.Exec(script); err != nil {
			return nil, err
		}
		_, err := d.db.Query("DESCRIBE\n" + sql)
		reads := err != nil && strings.Contains(err.Error(), "Table with name "+gone)
		if reads {
			err = nil
		}
		return [][]string{{fmt.Sprint(reads)}}, cmp.Or(d.db.Exec(restore), err)
	})
	return err == nil && rows[0][0] == "true", err
}
