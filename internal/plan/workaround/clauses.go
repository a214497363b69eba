package workaround

// This file rewrites DISTINCT, ORDER BY and the conditions of joins.

import (
	"fmt"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"braid/internal/plan/syntax"
)

func isStar(n syntax.Node) bool { return n.Text("class") == "STAR" }

// mayUnnestStruct reports whether an item of a SELECT may give a column for each field of a struct.
func mayUnnestStruct(n syntax.Node) bool {
	return slices.ContainsFunc(n.Children("select_list"), isCallOf(syntax.Set("unnest unlist")))
}

// listDistinctColumns turns DISTINCT into DISTINCT ON (1, 2, ...), since DuckDB counts those positions rightly.
func (q *query) listDistinctColumns() error {
	isBare := func(m syntax.Node) bool {
		return m.Text("type") == "DISTINCT_MODIFIER" && len(m.List("distinct_on_targets")) == 0
	}
	isAffected := func(n syntax.Node) bool {
		return slices.ContainsFunc(n.Children("modifiers"), isBare) && mayUnnestStruct(n)
	}
	return q.rewrite(isAffected, func(n syntax.Node) error {
		width, err := q.widthOf(n)
		if width <= len(n.List("select_list")) { // only lists are unnested
			return err
		}
		positions := make([]string, width)
		for i := range positions {
			positions[i] = strconv.Itoa(i + 1)
		}
		parsed, err := syntax.Parse(q.ask, "SELECT "+strings.Join(positions, ", "))
		n.Children("modifiers")[slices.IndexFunc(n.Children("modifiers"), isBare)]["distinct_on_targets"] = parsed["select_list"]
		return err
	})
}

var lastPosition = regexp.MustCompile(`term out of range - should be between 1 and (\d+)`)

// widthOf counts the columns of one of the query's SELECTs. A subquery cannot be described by itself, but DuckDB's
// complaint about a position that is too high has the count. It is 0 in a WITH entry that nobody reads.
func (q *query) widthOf(selection syntax.Node) (int, error) {
	tooHigh, err := syntax.Parse(q.ask, "SELECT 1 ORDER BY 1000000")
	if err != nil {
		return 0, err
	}
	defer func(own any) { selection["modifiers"] = own }(selection["modifiers"])
	selection["modifiers"] = tooHigh["modifiers"]
	sql, err := syntax.Print(q.ask, q.tree)
	if err != nil {
		return 0, err
	}
	if _, err = q.ask("DESCRIBE " + sql); err != nil {
		if found := lastPosition.FindStringSubmatch(err.Error()); found != nil {
			return strconv.Atoi(found[1])
		}
	}
	return 0, err
}

// sortTerms lists the terms of a SELECT's ORDER BY and DISTINCT ON.
func sortTerms(n syntax.Node) (terms []syntax.Node) {
	for _, modifier := range n.Children("modifiers") {
		terms = append(terms, modifier.Children("distinct_on_targets")...)
		for _, order := range modifier.Children("orders") {
			terms = append(terms, order.Child("expression"))
		}
	}
	return terms
}

// numberPositions turns ORDER BY #2 into ORDER BY 2.
func (q *query) numberPositions() error {
	isPosition := func(term syntax.Node) bool { return term.Text("class") == "POSITIONAL_REFERENCE" }
	return q.rewrite(func(n syntax.Node) bool { return slices.ContainsFunc(sortTerms(n), isPosition) && mayUnnestStruct(n) }, func(n syntax.Node) (err error) {
		for _, term := range sortTerms(n) {
			if isPosition(term) && err == nil {
				err = term.Spell(q.ask, fmt.Sprint(term["index"]))
			}
		}
		return err
	})
}

// SemiJoins is for a step that is not split. It hides the inequalities of each SEMI or ANTI JOIN from DuckDB,
// which then joins by the equalities if there are any, and otherwise tries every pair of rows.
func SemiJoins(ask syntax.Ask, tree syntax.Node) error {
	isSemiJoin := func(n syntax.Node) bool {
		return (n.Text("join_type") == "SEMI" || n.Text("join_type") == "ANTI") && n.Text("ref_type") == "REGULAR"
	}
	return syntax.Rewrite(ask, tree, isSemiJoin, func(join syntax.Node) (err error) {
		for _, cond := range syntax.Conjuncts(join.Child("condition")) {
			if kind := cond.Text("type"); kind != "COMPARE_EQUAL" && kind != "COMPARE_NOT_DISTINCT_FROM" && err == nil {
				err = cond.Spell(ask, "coalesce((#1)::BOOLEAN, false)", cond)
			}
		}
		return err
	})
}
