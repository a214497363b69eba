package dml

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

var matches = []ddl.Match{ddl.Matched, ddl.OnlyInTarget, ddl.OnlyInSource}

// Probe gives a query that DuckDB binds only if it would bind the statement's expressions, or nothing for a list of VALUES.
// Its last columns are those of the statement's source.
//
// For each of the matches it has a subquery whose WHERE lists the expressions: ON, and then each clause's condition and values.
// There they see the tables that they may, and DuckDB refuses aggregates, windows and unnest.
func Probe(s ddl.Statement) string {
	t := table{Request: Request{Statement: s}, Write: s.Write}
	if s.Verb == ddl.Insert {
		if t.Source == "" {
			return ""
		}
		return withoutParameters(under(t.With, t.Source))
	}
	var items []string
	for _, when := range matches {
		from, tests := s.Target(), []string{"true"}
		if when == ddl.Matched {
			from, tests[0] = t.pairs(s.Target()), cmp.Or(t.On, "true")
		} else if when == ddl.OnlyInSource && s.Verb == ddl.Merge {
			from = t.source()
		}
		for _, c := range t.clausesFor(when) {
			tests = append(append(tests, cmp.Or(c.Condition, "true")), each(c.Values, func(v string) string { return "(" + v + ") IS NULL" })...)
		}
		items = append(items, fmt.Sprintf("(SELECT 1 AS %s FROM %s WHERE CASE WHEN (%s) THEN true END)",
			own(when), from, strings.Join(tests, ") THEN true WHEN (")))
	}
	if t.Source != "" {
		items = append(items, "(SELECT * FROM "+t.source()+")")
	}
	return withoutParameters(under(t.With, with(t.sourceEntry(), "SELECT * FROM "+strings.Join(items, ", "))))
}

// withoutParameters lets a statement be rewritten before it has its values, so that a Postgres client can be told their types.
func withoutParameters(sql string) string {
	sql, _ = sqltext.Bind(sql, func(string) (string, error) { return "NULL", nil })
	return sql
}

func with(entries []string, query string) string {
	if len(entries) == 0 {
		return query
	}
	return "WITH " + strings.Join(entries, ",\n") + "\n" + query
}

func (t table) clausesFor(when ddl.Match) []ddl.Clause {
	return slices.DeleteFunc(slices.Clone(t.Clauses), func(c ddl.Clause) bool { return c.When != when })
}

// sourceEntry makes the source of a MERGE a WITH entry, so that all clauses see the same rows, even after a LIMIT without an order.
func (t table) sourceEntry() []string {
	if t.Statement.Verb != ddl.Merge {
		return nil
	}
	alias := sqltext.Name(t.SourceAlias)
	if len(t.SourceColumns) > 0 {
		alias += "(" + list(t.SourceColumns, sqltext.Name) + ")"
	}
	return []string{fmt.Sprintf("%s AS (SELECT * FROM %s AS %s)", own("source"), t.Source, alias)}
}

func (t table) source() string {
	if t.Statement.Verb != ddl.Merge {
		return t.Source
	}
	return own("source") + " AS " + sqltext.Name(t.SourceAlias)
}

// pairs is a FROM with the table and its source, if any. On is left for the WHERE.
func (t table) pairs(target string) string {
	switch {
	case t.Source == "":
		return target
	case len(t.Using) > 0:
		return target + " JOIN " + t.source() + t.joinCondition()
	default:
		return target + ", " + t.source()
	}
}

func (t table) joinCondition() string {
	if len(t.Using) > 0 {
		return " USING (" + list(t.Using, sqltext.Name) + ")"
	}
	return " ON (" + t.On + ")"
}

// expressionsOf finds the expressions that a Probe lists for one of the matches.
func expressionsOf(probe syntax.Node, when ddl.Match) (expressions []syntax.Node) {
	probe.Any(func(n syntax.Node) bool {
		if items := n.Children("select_list"); len(items) != 1 || sqltext.Name(items[0].Text("alias")) != own(when) {
			return false
		}
		for _, check := range n.Child("where_clause").Children("case_checks") {
			expressions = append(expressions, check.Child("when_expr"))
		}
		return true
	})
	return expressions
}

func isSubquery(n syntax.Node) bool { return n.Text("class") == "SUBQUERY" }

// refuseStars refuses what would stand for other columns in the rewritten query than in the statement.
func refuseStars(expression syntax.Node) (err error) {
	expression.Walk(func(n syntax.Node) bool {
		if class := n.Text("class"); class == "STAR" || class == "POSITIONAL_REFERENCE" {
			err = refuse("Binder Error: *, COLUMNS and #1 are not supported here; name the column")
		}
		return n.Child("cte_map") == nil
	})
	return err
}

// readsBare reports whether an expression may name something without a table before it.
func readsBare(expression syntax.Node, name string) bool {
	return expression.Any(func(n syntax.Node) bool {
		path := pathOf(n)
		return len(path) == 1 && sqltext.SameName(path[0], name)
	})
}

// pathOf gives the names by which a node refers to a column or a table, if it does.
func pathOf(n syntax.Node) []string {
	if called := n.Child("qualified_name").Texts("path"); n.Text("class") != "" && len(called) > 1 { // x.lower() reads x
		return called[:len(called)-1]
	} else if n.Text("class") == "STAR" {
		return []string{n.Text("relation_name")}
	}
	return n.Texts("column_names")
}

// mayRead reports whether an expression may read a column of the table. It errs towards yes.
func (t table) mayRead(expression syntax.Node, column int) bool {
	return expression.Any(func(n syntax.Node) bool {
		path := pathOf(n)
		for i, name := range path {
			isAlias := sqltext.SameName(name, t.Alias)
			if i == 0 && t.place(name) == column || isAlias && (i == len(path)-1 || t.place(path[i+1]) == column) {
				return true
			}
		}
		return false
	})
}

// partitionFilter gives a test of the partition columns alone, which every row passes that passes a condition.
// So it keeps or drops whole partitions, and the planner can skip the others. Source names the source's columns.
func (t table) partitionFilter(ask syntax.Ask, condition syntax.Node, source []string) (string, error) {
	if join := conjunctions[condition.Text("type")]; join != nil {
		var terms []string
		for _, child := range condition.Children("children") {
			term, err := t.partitionFilter(ask, child, source)
			if err != nil {
				return "", err
			}
			terms = append(terms, term)
		}
		return join(terms...), nil
	}
	readsPartition := slices.ContainsFunc(t.partition, func(i int) bool { return t.mayRead(condition, i) })
	if !readsPartition || condition.Any(func(n syntax.Node) bool { return t.variesInPartition(n, source) }) {
		return "true", nil
	}
	query, err := syntax.Parse(ask, "SELECT 1")
	if err != nil {
		return "", err
	}
	query["select_list"] = []any{map[string]any(condition)}
	sql, err := syntax.Print(ask, query)
	return strings.TrimPrefix(sql, "SELECT "), err
}

// deletesPartitions reports whether the statement deletes either all rows of a partition or none.
func (t table) deletesPartitions(probed Probed) bool {
	varies := func(n syntax.Node) bool {
		return t.variesInPartition(n, nil) || n.Text("class") == "STAR" || n.Text("class") == "POSITIONAL_REFERENCE"
	}
	return (t.Statement.Verb == ddl.Delete || t.Statement.Verb == ddl.Truncate) && t.Source == "" && !expressionsOf(probed.Tree, ddl.Matched)[0].Any(varies)
}

// deletesBy gives Result.DeletesBy.
func (t table) deletesBy(probed Probed) (columns []string) {
	for _, i := range t.partition {
		if t.deletesPartitions(probed) && t.mayRead(expressionsOf(probed.Tree, ddl.Matched)[0], i) {
			columns = append(columns, t.Columns[i].Name)
		}
	}
	return columns
}

// variesInPartition reports whether a node, apart from those below it, may differ between the rows of one partition.
func (t table) variesInPartition(n syntax.Node, source []string) bool {
	switch path := n.Texts("column_names"); n.Text("class") {
	case "SUBQUERY", "LAMBDA":
		return true
	case "FUNCTION":
		return len(syntax.Arguments(n)) > len(n.List("arguments")) || syntax.Fold(n.Text("function_name")) == "error" || isPython(n)
	case "COLUMN_REF":
		qualifier, name := syntax.Fold(strings.Join(path[:len(path)-1], ".")), path[len(path)-1]
		if qualifier == "" && t.place(name) < 0 {
			return !syntax.IsClockWord(syntax.Fold(name)) || slices.ContainsFunc(source, func(s string) bool { return sqltext.SameName(s, name) })
		}
		isOwn := qualifier == "" || strings.TrimPrefix(qualifier, "main.") == syntax.Fold(t.Alias)
		return !isOwn || !slices.Contains(t.partition, t.place(name))
	}
	return false
}

var conjunctions = map[string]func(...string) string{"CONJUNCTION_AND": and, "CONJUNCTION_OR": or}

// and takes an empty term for true.
func and(terms ...string) string {
	terms = slices.DeleteFunc(slices.Clone(terms), func(term string) bool { return term == "" || term == "true" })
	if len(terms) == 0 {
		return "true"
	}
	return "(" + strings.Join(terms, ") AND (") + ")"
}

func or(terms ...string) string {
	if slices.Contains(terms, "true") {
		return "true"
	}
	return "(" + strings.Join(terms, ") OR (") + ")"
}

func isPython(n syntax.Node) bool {
	return strings.HasPrefix(n.Text("function_name"), piece.PythonPrefix)
}
