package reach

// This file takes apart a condition that reads both a partition's columns and others, so that what it says of the first is not lost.

import (
	"strings"

	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

func operation(class, how string, children ...syntax.Node) syntax.Node {
	return syntax.Node{"class": class, "type": how, "alias": "", "children": rel.Each(children, func(n syntax.Node) any { return map[string]any(n) })}
}

func allOf(conds ...syntax.Node) syntax.Node {
	return operation("CONJUNCTION", "CONJUNCTION_AND", conds...)
}

func anyOf(conds ...syntax.Node) syntax.Node {
	return operation("CONJUNCTION", "CONJUNCTION_OR", conds...)
}

func not(cond syntax.Node) syntax.Node { return operation("OPERATOR", "OPERATOR_NOT", cond) }

func compare(how string, left, right syntax.Node) syntax.Node {
	return syntax.Node{"class": "COMPARISON", "type": how, "alias": "", "left": map[string]any(left), "right": map[string]any(right)}
}

func between(x, low, high syntax.Node) syntax.Node {
	return allOf(compare("COMPARE_GREATERTHANOREQUALTO", x, low), compare("COMPARE_LESSTHANOREQUALTO", x, high))
}

// loosened gives smaller conditions, joined by AND and OR, that hold wherever one holds. It gives nil if it knows none.
func (t trial) loosened(cond syntax.Node) syntax.Node {
	children, left, right := cond.Children("children"), cond.Child("left"), cond.Child("right")
	switch cond.Text("type") {
	case "COMPARE_BETWEEN":
		return between(cond.Child("input"), cond.Child("lower"), cond.Child("upper"))
	case "OPERATOR_COALESCE":
		return anyOf(children...)
	case "CASE_EXPR":
		branches := rel.Each(cond.Children("case_checks"), func(c syntax.Node) syntax.Node { return allOf(c.Child("when_expr"), c.Child("then_expr")) })
		return anyOf(append(branches, cond.Child("else_expr"))...)
	case "OPERATOR_NOT":
		switch inner := children[0].Children("children"); children[0].Text("type") {
		case "CONJUNCTION_AND":
			return anyOf(rel.Each(inner, not)...)
		case "CONJUNCTION_OR":
			return allOf(rel.Each(inner, not)...)
		case "OPERATOR_NOT":
			return inner[0]
		}
	case "COMPARE_NOT_DISTINCT_FROM": // which is how IS TRUE is parsed
		if sql, _ := syntax.PrintExpression(t.ask, right); strings.EqualFold(sql, "true") && castsTo(left) == "BOOLEAN" {
			return left.Child("child")
		}
	case "COMPARE_EQUAL":
		return sameFields(left, right)
	case "COMPARE_IN":
		rows := rel.Each(children[1:], func(row syntax.Node) syntax.Node { return sameFields(children[0], row) })
		if len(rel.Keep(rows, func(row syntax.Node) bool { return row == nil })) == 0 {
			return anyOf(rows...)
		}
	}
	return nil
}

// sameFields compares two rows, such as (day, depot), field by field. It gives nil unless both are written out.
func sameFields(left, right syntax.Node) syntax.Node {
	ours, theirs := operands(left), operands(right)
	if syntax.Fold(left.Text("function_name")) != "row" || syntax.Fold(right.Text("function_name")) != "row" || len(ours) != len(theirs) {
		return nil
	}
	var same []syntax.Node
	for i := range ours {
		same = append(same, compare("COMPARE_NOT_DISTINCT_FROM", ours[i], theirs[i]))
	}
	return allOf(same...)
}
