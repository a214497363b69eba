package dml

// This file finds what a statement's clauses do to each row.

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

// A branch is all of a statement's clauses for one kind of match.
type branch struct {
	when ddl.Match
	// from and where give the rows that the clauses are tried on.
	from, where string
	actions     []action
	// partitions is a filter that keeps every partition in which the branch may change a row.
	partitions string
	// reads lists the columns of the table that it may depend on, and assigns those that it may set.
	reads, assigns []int
}

// An action is a clause, with the values that it gives to columns.
type action struct {
	ddl.Clause
	// number tells the outcomes of clauses apart. All that delete have the same.
	number   int
	assigned map[int]string
}

const deleted = 0

func (a action) deletes() bool { return a.Then == ddl.Delete }

// branchFor gives a branch without actions if the statement does nothing to such rows.
func (c changer) branchFor(ask syntax.Ask, when ddl.Match) (b branch, err error) {
	t, probed := c.table, c.probed
	source, expressions := probed.Columns[len(matches):], expressionsOf(probed.Tree, when)
	if b.actions, err = t.actionsFor(when, source); err != nil {
		return b, err
	}
	if when != ddl.OnlyInSource { // whose conditions are about the source's columns
		if b.partitions, err = t.partitionsOf(ask, b.actions, expressions, source); err != nil {
			return b, err
		}
	}
	b.from, b.where = t.rowsFor(when, c.target())
	b.when, b.assigns = when, slices.DeleteFunc(t.all(), func(i int) bool {
		return !slices.ContainsFunc(b.actions, func(a action) bool { return a.assigned[i] != "" })
	})
	for _, e := range append(expressions, expressionsOf(probed.Tree, ddl.Matched)[0]) {
		err = cmp.Or(err, refuseStars(e))
		b.reads = append(b.reads, slices.DeleteFunc(t.all(), func(i int) bool { return !t.mayRead(e, i) })...)
	}
	for _, name := range t.Using {
		b.reads = append(b.reads, t.place(name))
	}
	return b, err
}

// target is the table with piece.RowColumn. Where the statement takes a row as one value, a column of the table's name stands for that.
func (c changer) target() string {
	alias, names := sqltext.Name(c.Alias), list(c.all(), c.name)
	numbered := fmt.Sprintf("%s.%s AS %s(%s, %s)", sqltext.Name(c.Statement.Schema), sqltext.Name(c.Statement.Name), alias, names, piece.RowColumn)
	if c.Describes {
		return c.Statement.Target()
	}
	for _, when := range []ddl.Match{ddl.Matched, ddl.OnlyInTarget} {
		if slices.ContainsFunc(expressionsOf(c.probed.Tree, when), func(e syntax.Node) bool { return readsBare(e, c.Alias) }) && c.place(c.Alias) < 0 && c.sourcePlace(c.Alias) < 0 {
			fields := list(c.all(), func(i int) string { return c.name(i) + " := " + c.name(i) })
			return fmt.Sprintf("(SELECT *, struct_pack(%s) AS %s FROM %s) AS %[2]s", fields, alias, numbered)
		}
	}
	return numbered
}

func (t table) rowsFor(when ddl.Match, target string) (from, where string) {
	kept, other := target, t.source()
	switch when {
	case ddl.Matched:
		return t.pairs(target), t.On
	case ddl.OnlyInSource:
		kept, other = other, kept
	}
	if sqltext.Fold(strings.Trim(sqltext.OneLine(t.On), "( )")) == "false" { // the usual way to delete and insert in one statement
		return kept, ""
	}
	return kept + " ANTI JOIN " + other + t.joinCondition(), ""
}

func (t table) actionsFor(when ddl.Match, source []string) (actions []action, err error) {
	for i, c := range t.Clauses {
		if c.When != when {
			continue
		}
		a, names, values := action{Clause: c, number: i + 1}, c.Into.Names, c.Values
		if c.FromSource {
			values = each(source, func(name string) string { return sqltext.Name(t.SourceAlias) + "." + sqltext.Name(name) })
		}
		if c.Into.ByName {
			names = source
		}
		switch c.Then {
		case ddl.Delete:
			a.number = deleted
		case ddl.Insert, ddl.Update:
			if a.assigned, err = t.assign(names, values, t.all()); err != nil {
				return nil, err
			}
		}
		actions = append(actions, a)
	}
	for len(actions) > 0 && actions[len(actions)-1].Then == ddl.Nothing {
		actions = actions[:len(actions)-1]
	}
	return actions, nil
}

// partitionsOf is given the expressions in the order in which the Probe lists them.
func (t table) partitionsOf(ask syntax.Ask, actions []action, expressions []syntax.Node, source []string) (string, error) {
	var filters []string
	next := 1
	for _, a := range actions {
		filter, err := t.partitionFilter(ask, expressions[next], source)
		if err != nil {
			return "", err
		}
		if next += 1 + len(a.Values); a.Then != ddl.Nothing {
			filters = append(filters, filter)
		}
	}
	on, err := t.partitionFilter(ask, expressions[0], source)
	return and(on, or(filters...)), err
}

// firstThatApplies is an expression for something of the first action whose condition holds. It is NULL if that does nothing.
func (b branch) firstThatApplies(value func(action) string) string {
	sql := "CASE"
	for _, a := range b.actions {
		if sql += " WHEN " + and(a.Condition); a.Then == ddl.Nothing {
			sql += " THEN NULL"
		} else {
			sql += " THEN " + value(a)
		}
	}
	return sql + " END"
}

// chosen is firstThatApplies for a query that has only the rows which meet the loneCondition.
func (b branch) chosen(value func(action) string) string {
	if len(b.actions) == 1 {
		return value(b.actions[0])
	}
	return b.firstThatApplies(value)
}

// loneCondition is that of the only action, if any. It goes into a WHERE, where the planner can make a join of it or skip rows by it.
func (b branch) loneCondition() string {
	if len(b.actions) == 1 {
		return b.actions[0].Condition
	}
	return ""
}

// applies filters the rows of chosen by their clause's number. It also makes sure that an ERROR is computed.
func (b branch) applies() string {
	if len(b.actions) == 1 && b.actions[0].Then != ddl.Fail {
		return "true"
	}
	return "clause IS NOT NULL"
}

func (a action) numberOrError() string {
	if a.Then != ddl.Fail {
		return fmt.Sprint(a.number)
	}
	message := sqltext.Quote("Merge error condition WHEN " + string(a.When))
	for _, value := range a.Values {
		message = fmt.Sprintf("concat(%s, ': ', CAST((%s) AS VARCHAR))", message, value)
	}
	return "CAST(error(" + message + ") AS INTEGER)"
}

// outcome gives a struct of an action's number and its values for some columns. As one value it needs each condition only once.
func (t table) outcome(columns []int) func(action) string {
	return func(a action) string {
		fields := each(columns, func(i int) string { return fmt.Sprintf(", %s := %s", newValue(i), t.orNull(a.assigned, i)) })
		return "struct_pack(clause := " + a.numberOrError() + strings.Join(fields, "") + ")"
	}
}

func newValue(column int) string { return fmt.Sprint("new", column) }

func fieldsOf(columns []int) []string { return append([]string{"clause"}, each(columns, newValue)...) }

// unpacked is a select list of an outcome's fields.
func unpacked(columns []int) string {
	return list(fieldsOf(columns), func(field string) string {
		return fmt.Sprintf("struct_extract(%s, '%s') AS %[2]s", own("outcome"), field)
	})
}
