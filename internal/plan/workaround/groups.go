package workaround

// This file rewrites what DuckDB binds wrongly in and around GROUP BY.

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"braid/internal/plan/syntax"
)

// mergeGroupKeys leaves one spelling of each key, where a key is given as t.x and x, or by its alias, its position and its expression.
func (q *query) mergeGroupKeys() error {
	mayRepeat := func(n syntax.Node) bool { return len(likelyTwins(n)) > 0 }
	if !q.tree.Any(mayRepeat) {
		return nil
	}
	t := q.newTrial(repeatedKeys)
	return q.rewrite(mayRepeat, func(n syntax.Node) error {
		for slices.ContainsFunc(likelyTwins(n), func(twins [2]int) bool { return t.try(n, withoutKey(n, twins[1], twins[0])) }) {
			continue // each merge renumbers the keys
		}
		return nil
	})
}

// likelyTwins lists the pairs of a SELECT's keys that are alike but for the tables that they name. The first of a pair is
// the one to keep. That is an alias if there is one, since GROUPING() knows an alias only if GROUP BY has it.
func likelyTwins(n syntax.Node) (pairs [][2]int) {
	keys := n.Children("group_expressions")
	meanings, items := make([][]string, len(keys)), make([]int, len(keys))
	for j, key := range keys {
		meanings[j] = []string{unqualified(key)}
		if items[j] = itemNamedBy(n, key); items[j] >= 0 {
			meanings[j] = append(meanings[j], unqualified(n.Children("select_list")[items[j]]))
		}
		for i := range j {
			switch {
			case !slices.ContainsFunc(meanings[i], func(meaning string) bool { return slices.Contains(meanings[j], meaning) }):
			case min(items[i], items[j]) >= 0 && items[i] != items[j]: // two items are two keys, even if they are equal
			case items[j] >= 0 && syntax.WordOf(key) != "":
				pairs = append(pairs, [2]int{j, i})
			default:
				pairs = append(pairs, [2]int{i, j})
			}
		}
	}
	return pairs
}

// itemNamedBy gives the place of the item in a select list that has a key as its alias or its position, or -1.
func itemNamedBy(n, key syntax.Node) int {
	found := -1
	for i, item := range n.Children("select_list") {
		if word := syntax.WordOf(key); word != "" && word == syntax.Fold(item.Text("alias")) || key.Child("literal").Text("text") == strconv.Itoa(i+1) {
			found = i
		}
	}
	return found
}

// unqualified spells an expression with only the last part of each column's name.
func unqualified(e syntax.Node) string {
	e = e.Clone()
	e.Walk(func(n syntax.Node) bool {
		if path := n.Texts("column_names"); len(path) > 0 {
			n["column_names"] = []any{syntax.Fold(path[len(path)-1])}
		}
		return true
	})
	return spelling(e)
}

// spelling is the same for two expressions, of a tree or of a bound plan, that differ only in their aliases and places in the query.
func spelling(e syntax.Node) string {
	e = e.Clone()
	e.Walk(func(n syntax.Node) bool {
		for _, field := range []string{"alias", "query_location", "query_location_length"} {
			delete(n, field)
		}
		return true
	})
	return fmt.Sprint(e)
}

// repeatedKeys counts the keys of a bound GROUP BY that equal an earlier one, or that are constant.
// DuckDB puts a constant in the place of a second reference to one item of the select list.
func repeatedKeys(n syntax.Node) (count int) {
	seen := map[string]bool{}
	for _, key := range n.Children("groups") {
		if seen[spelling(key)] || key.Text("type") == "VALUE_CONSTANT" {
			count++
		}
		seen[spelling(key)] = true
	}
	return count
}

// withoutKey gives the fields of a SELECT in which one key has taken another's place in every grouping set.
func withoutKey(n syntax.Node, dropped, kept int) syntax.Node {
	var sets []any
	for _, set := range n.List("group_sets") {
		members, _ := set.([]any)
		places := []any{}
		for _, member := range members {
			place, _ := strconv.Atoi(fmt.Sprint(member))
			if place == dropped {
				place = kept
			}
			if place > dropped {
				place--
			}
			if number := any(json.Number(strconv.Itoa(place))); !slices.Contains(places, number) {
				places = append(places, number)
			}
		}
		sets = append(sets, places)
	}
	return syntax.Node{"group_sets": sets, "group_expressions": slices.Delete(slices.Clone(n.List("group_expressions")), dropped, dropped+1)}
}

// renameLambdaParameters gives another name to a lambda's parameter that is called as an alias in GROUP BY is.
func (q *query) renameLambdaParameters() error {
	aliases := map[string]bool{}
	q.tree.Walk(func(n syntax.Node) bool {
		for _, key := range n.Children("group_expressions") {
			if word := syntax.WordOf(key); word != "" && itemNamedBy(n, key) >= 0 {
				aliases[word] = true
			}
		}
		return true
	})
	declares := func(lambda syntax.Node, picks func(name string) bool) bool {
		return lambda.Text("syntax_type") == "LAMBDA_KEYWORD" && lambda.Child("lhs").Any(func(n syntax.Node) bool { return picks(syntax.WordOf(n)) })
	}
	isAlias := func(name string) bool { return aliases[name] }
	return q.rewrite(func(n syntax.Node) bool { return declares(n, isAlias) }, func(lambda syntax.Node) error {
		written := lambda.Clone()
		lambda.Walk(func(n syntax.Node) bool {
			syntax.CallPlainly(n) // x.f() hides the name x
			if path := n.Texts("column_names"); len(path) > 0 {
				if old := syntax.Fold(path[0]); isAlias(old) && declares(written, func(name string) bool { return name == old }) {
					n.List("column_names")[0] = "braid_parameter_" + old
				}
			}
			return true
		})
		return nil
	})
}
