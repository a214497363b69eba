package catalog

import (
	"slices"

	"braid/internal/plan/syntax"
)

// textOrList lists the functions and operators that take either, and mean something else for each.
var textOrList = syntax.Set("contains len length || concat repeat reverse array_extract list_extract list_element array_slice list_slice " +
	"array_pop_back array_pop_front list_reverse array_reverse to_json array_to_json")

// choosers give one of their arguments.
var choosers = syntax.Set("if nullif ifnull greatest least")

// openToLists says which parameters reach one of those with no cast: as its argument, or perhaps by a name that the query gives them.
func openToLists(tree syntax.Node, parameters int) []bool {
	open := make([]bool, parameters)
	var mark func(syntax.Node)
	markItems := func(query syntax.Node) {
		query.Walk(func(n syntax.Node) bool {
			if n.Text("class") == "" || n.Text("class") == "SUBQUERY" { // it is no item yet
				return true
			}
			mark(n)
			return false
		})
	}
	mark = func(n syntax.Node) {
		switch i := parameterIndex(n); {
		case i >= 0:
			open[i] = true
		case n.Text("class") == "CASE":
			for _, check := range n.Children("case_checks") {
				mark(check.Child("then_expr"))
			}
			mark(n.Child("else_expr"))
		case n.Text("class") == "SUBQUERY":
			markItems(n)
		case choosers[syntax.Fold(n.Text("function_name"))]:
			for _, argument := range n.Children("arguments") {
				mark(argument.Child("expression"))
			}
		case n.Text("type") == "OPERATOR_COALESCE":
			for _, child := range n.Children("children") {
				mark(child)
			}
		}
	}
	names := map[string]bool{}
	tree.Any(func(n syntax.Node) bool {
		for _, operand := range textOrListOperands(n) {
			mark(operand)
			if path := operand.Texts("column_names"); len(path) > 0 {
				names[syntax.Fold(path[len(path)-1])] = true
			}
		}
		return false
	})
	tree.Any(func(n syntax.Node) bool {
		if names[syntax.Fold(n.Text("alias"))] {
			mark(n)
		}
		if slices.ContainsFunc(slices.Concat(n.Texts("aliases"), n.Texts("column_name_alias")), func(name string) bool { return names[syntax.Fold(name)] }) {
			markItems(n)
		}
		return false
	})
	return open
}

func textOrListOperands(n syntax.Node) (operands []syntax.Node) {
	if typ := n.Text("type"); typ == "ARRAY_EXTRACT" || typ == "ARRAY_SLICE" {
		return n.Children("children")[:1]
	}
	if textOrList[syntax.Fold(n.Text("function_name"))] {
		for _, argument := range n.Children("arguments") {
			operands = append(operands, argument.Child("expression"))
		}
	}
	return operands
}
