package workaround

// This file recognizes the rare forms that DuckDB gets wrong, and that braid does not rewrite.

import (
	"slices"

	"braid/internal/plan/syntax"
)

// refusing makes the remedy that refuses a query with a certain node.
func refusing(isAffected func(syntax.Node) bool, form, advice string) func(*query) error {
	return func(q *query) error {
		if q.tree.Any(isAffected) {
			return refuseForm(form, advice)
		}
		return nil
	}
}

func refuseForm(form, advice string) error {
	return refuse("DuckDB can give a wrong answer for " + form + "; " + advice)
}

func repeatsOnlyEmptySet(n syntax.Node) bool {
	return len(n.List("group_sets")) > 1 && len(n.List("group_expressions")) == 0
}

func skipsNullsInOwnOrder(n syntax.Node) bool {
	return (functionOf(n) == "lag" || functionOf(n) == "lead") && n.Flag("ignore_nulls") && len(n.List("arg_orders")) > 0
}

func limitsRecursiveUnion(n syntax.Node) bool {
	readsItself := func(ref syntax.Node) bool {
		return syntax.Fold(ref.Text("table_name")) == syntax.Fold(n.Text("cte_name"))
	}
	isUnion := func(m syntax.Node) bool {
		return m.Text("type") == "SET_OPERATION_NODE" && m.Flag("setop_all") && m.Any(readsItself)
	}
	return n.Text("type") == "RECURSIVE_CTE_NODE" && n.Child("right").Any(func(m syntax.Node) bool {
		modifiers := m.Children("modifiers")
		return len(modifiers) == 1 && modifiers[0].Text("type") == "LIMIT_MODIFIER" && m.Any(isUnion)
	})
}

func picksColumnsOfFullJoin(n syntax.Node) bool {
	mergesKeys := func(join syntax.Node) bool {
		return join.Text("join_type") == "FULL" && (len(join.List("using_columns")) > 0 || join.Text("ref_type") == "NATURAL")
	}
	picks := func(star syntax.Node) bool {
		return isStar(star) && star["expr"] != nil && star.Child("expr").Text("class") != "CONSTANT"
	}
	return n.Child("from_table").Text("type") == "JOIN" && slices.ContainsFunc(ownNodes(n), mergesKeys) && slices.ContainsFunc(ownNodes(n), picks)
}

func (q *query) refuseWindowsOfArrays() error {
	functions := syntax.Set("list array_agg")
	isStreamed := func(n syntax.Node) bool {
		return functions[functionOf(n)] && n.Text("class") == "WINDOW" && n.Text("end") == "CURRENT_ROW_ROWS" && len(n.List("orders"))+len(n.List("partitions")) == 0
	}
	if q.tree.Any(isStreamed) && q.bound().Any(func(n syntax.Node) bool {
		return n.Text("expression_class") == "BOUND_WINDOW" && n.Any(func(part syntax.Node) bool { return functions[boundFunctionOf(part)] }) &&
			syntax.CountTypes(n.Child("return_type"), "ARRAY") > 0
	}) {
		return refuseForm("a running list of fixed-size arrays", "give its window an ORDER BY")
	}
	return nil
}

// refuseSortsAfterUnnest refuses the terms that DuckDB looks up among the items of a select list, and then counts as columns:
// a name with COLLATE and, in a set operation, anything but a name or a position.
func (q *query) refuseSortsAfterUnnest() (err error) {
	q.tree.Any(func(n syntax.Node) bool {
		isLookedUp := func(term syntax.Node) bool {
			if term.Text("class") == "COLLATE" {
				return term.Child("child").Text("class") != "CONSTANT"
			}
			return n.Text("type") == "SET_OPERATION_NODE" && term.Text("class") != "CONSTANT" && !isStar(term) && syntax.WordOf(term) == ""
		}
		if slices.ContainsFunc(sortTerms(n), isLookedUp) {
			err = q.refuseUnnestedStruct(n)
		}
		return err != nil
	})
	return err
}

func (q *query) refuseUnnestedStruct(n syntax.Node) error {
	for _, operand := range n.Children("children") { // of a set operation
		if err := q.refuseUnnestedStruct(operand); err != nil {
			return err
		}
	}
	if !mayUnnestStruct(n) {
		return nil
	}
	width, err := q.widthOf(n)
	if width > len(n.List("select_list")) {
		return refuseForm("this ORDER BY or DISTINCT ON beside unnest", "unnest in a subquery, and sort in the query around it")
	}
	return err
}
