package catalog

// This file gives a parameter the type that it would have in Postgres, where DuckDB infers another or none.

import (
	"slices"
	"strconv"
	"strings"

	"braid/internal/plan/syntax"
)

// parameterIndex counts from 0, and is -1 for a node that is no parameter.
func parameterIndex(n syntax.Node) int {
	number, _ := strconv.Atoi(n.Text("identifier"))
	return number - 1
}

var (
	// wholeOnlyHere lists the functions that can give an integer in DuckDB, and never do in Postgres.
	wholeOnlyHere  = syntax.Set("date_part round floor ceil ceiling trunc sign")
	narrowIntegers = syntax.Set("TINYINT SMALLINT INTEGER BIGINT UTINYINT USMALLINT UINTEGER")
)

// allowFractions makes a numeric of each integer parameter that has its type from one of those, since a driver may cut
// any number that it must send as an integer. It goes by the other side of a comparison, and by inferring again with such calls widened.
func allowFractions(p prepared, types []string, inferIn func(syntax.Node) ([]string, error)) error {
	isCall := func(n syntax.Node) bool { return wholeOnlyHere[syntax.Fold(n.Text("function_name"))] }
	widen := func(i int) {
		if element := strings.TrimSuffix(types[i], "[]"); narrowIntegers[element] {
			types[i] = "HUGEINT" + types[i][len(element):]
		}
	}
	tree := p.tree.Clone()
	var calls []syntax.Node
	tree.Any(func(n syntax.Node) bool {
		if i := max(parameterIndex(n.Child("left")), parameterIndex(n.Child("right"))); i >= 0 && n.Any(isCall) {
			widen(i)
		} else if isCall(n) {
			calls = append(calls, n)
		}
		return false
	})
	if calls == nil {
		return nil
	}
	for _, n := range slices.Backward(calls) { // the innermost first
		if err := p.replace(n, "coalesce(a, 0::HUGEINT)", n); err != nil {
			return err
		}
	}
	wider, err := inferIn(tree)
	for i, typ := range wider {
		if strings.HasPrefix(typ, "HUGEINT") {
			widen(i)
		}
	}
	return err
}

// correctOperands is for the operators whose operands are never of one type, as simplify takes them to be.
func correctOperands(tree syntax.Node, types []string) {
	tree.Any(func(n syntax.Node) bool {
		operator, operands := n.Text("function_name"), n.Children("arguments")
		for _, operand := range operands {
			switch i := parameterIndex(operand.Child("expression")); {
			case i < 0:
			case operator == "+" && strings.HasPrefix(types[i], "TIME"):
				types[i] = "INTERVAL"
			case (operator == "*" || operator == "/") && types[i] == "INTERVAL":
				types[i] = "DOUBLE"
			}
		}
		return false
	})
}

// castSelected moves the cast with which INSERT ... SELECT $1 stores a column to the parameter itself, if nothing else can read that.
func castSelected(tree, n syntax.Node) {
	isOnlyUse := func(item syntax.Node) bool {
		uses := 0
		return parameterIndex(item) >= 0 && item.Text("alias") == "" && !tree.Any(func(other syntax.Node) bool {
			if parameterIndex(other) == parameterIndex(item) {
				uses++
			}
			return uses > 1
		})
	}
	from := n.Child("from_table")
	names, items := from.Texts("column_name_alias"), from.Child("subquery").Child("node").Children("select_list")
	if from.Text("alias") != "braid: rows" || len(names) != len(items) { // as package dml names them
		return
	}
	for _, item := range n.Children("select_list") {
		item.Any(func(cast syntax.Node) bool {
			i := slices.Index(names, strings.Join(cast.Child("child").Texts("column_names"), "."))
			if cast.Text("class") == "CAST" && i >= 0 && isOnlyUse(items[i]) {
				moved := cast.Clone()
				become(moved.Child("child"), items[i])
				become(items[i], moved)
			}
			return false
		})
	}
}
