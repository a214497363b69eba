package syntax

import (
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"
)

// Rewrite changes the expressions that picks accepts, the innermost first. It asks of each node once, in the
// order of Walk. DuckDB names a column after its SQL, so each that is to change is first given that name as an alias.
func Rewrite(ask Ask, query Node, picks func(Node) bool, change func(Node) error) error {
	const mark = "picked" // a field that DuckDB's printer ignores
	var picked, unnamed []Node
	query.Walk(func(n Node) bool {
		if picks(n) {
			picked, n[mark] = append(picked, n), true
		}
		return true
	})
	query.Walk(func(n Node) bool {
		items := n.Children("select_list")
		if len(n.List("aggregates")) > 1 { // a PIVOT then names its columns after them
			items = n.Children("aggregates")
		}
		for _, item := range items {
			if item.Text("alias") == "" && item.Any(func(part Node) bool { return part.Flag(mark) }) {
				unnamed = append(unnamed, item)
			}
		}
		return len(picked) > 0
	})
	if err := keepNamesOf(ask, unnamed); err != nil {
		return err
	}
	for _, n := range slices.Backward(picked) {
		delete(n, mark)
		if err := change(n); err != nil {
			return err
		}
	}
	return nil
}

// keepNamesOf gives items of select lists the names that they have now. An outer query may use those, and UNPIVOT shows them.
func keepNamesOf(ask Ask, items []Node) (err error) {
	names := make([]string, len(items))
	for i, item := range items {
		if WordOf(item) != "" {
			names[i] = item.Texts("column_names")[0]
		} else if IsNamedBySQL(item) && err == nil {
			names[i], err = PrintExpression(ask, item)
		}
	}
	for i, item := range items {
		item["alias"] = names[i]
	}
	return err
}

func (n Node) become(other Node) {
	clear(n)
	maps.Copy(n, other)
}

// Replace makes an expression the one that some SQL spells, and keeps its alias. Any column in that SQL stands for the operand.
func (n Node) Replace(ask Ask, sql string, operand Node) error {
	return n.fill(ask, sql, "COLUMN_REF", func(Node) Node { return operand })
}

// Spell is Replace for SQL in which #1, #2 and so on stand for the operands.
func (n Node) Spell(ask Ask, sql string, operands ...Node) error {
	return n.fill(ask, sql, "POSITIONAL_REFERENCE", func(hole Node) Node {
		place, _ := strconv.Atoi(fmt.Sprint(hole["index"]))
		operand := maps.Clone(operands[place-1])
		operand["alias"] = ""
		return operand
	})
}

func (n Node) fill(ask Ask, sql, holeClass string, operandOf func(hole Node) Node) error {
	parsed, err := Parse(ask, "SELECT "+sql)
	if err != nil {
		return err
	}
	other := parsed.Children("select_list")[0]
	other.Walk(func(m Node) bool {
		if m.Text("class") != holeClass {
			return true
		}
		m.become(operandOf(m).Clone())
		return false
	})
	other["alias"] = n["alias"]
	n.become(other)
	return nil
}

func isMethodCall(n Node) bool {
	return n.Text("class") == "FUNCTION" && len(Arguments(n)) > len(n.List("arguments"))
}

// CallPlainly turns x.f(y) into f(x, y), and leaves any other call as it is.
func CallPlainly(call Node) {
	if !isMethodCall(call) {
		return
	}
	receiver := Arguments(call)[0]
	receiver["name"] = ""
	call["arguments"] = append([]any{map[string]any(receiver)}, call.List("arguments")...)
	call["catalog"], call["schema"], call["qualified_name"] = "", "", map[string]any{"path": []any{call["function_name"]}}
}

var listFolds = Set(`list_distance list_cosine_distance list_cosine_similarity list_inner_product list_dot_product
	list_negative_inner_product list_negative_dot_product <-> <=>`)

// CopyFoldedLists gives list_distance and its like a copy of each list. DuckDB's reader of Parquet leaves a NULL item
// behind a NULL list, and these functions refuse any NULL item in a list's storage, even one that belongs to no row.
func CopyFoldedLists(ask Ask, query Node) error {
	isFold := func(n Node) bool { return n.Text("class") == "FUNCTION" && listFolds[Fold(n.Text("function_name"))] }
	readsRows := func(n Node) bool { return n.Text("class") == "COLUMN_REF" || n.Text("class") == "STAR" }
	return Rewrite(ask, query, isFold, func(call Node) error {
		CallPlainly(call)
		for _, argument := range call.Children("arguments") {
			if list := argument.Child("expression"); list.Any(readsRows) {
				if err := list.Replace(ask, "list[:]", list); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

// MayName reports whether a query may give a column or a table a word as its name. It errs towards
// yes, since a column may also get its name from a struct's field, or from a part of another's name.
func MayName(query Node, word string) bool {
	return query.Any(func(n Node) bool {
		names := slices.Concat(n.Texts("column_name_alias"), n.Texts("aliases"), n.Texts("unpivot_names"), n.Child("lhs").Texts("column_names"),
			[]string{n.Text("alias"), n.Text("name"), n.Text("text"), n.Text("key")})
		for _, rename := range n.Children("rename_list") {
			names = append(names, rename.Text("value"))
		}
		for _, parameter := range n.Child("lhs").Children("arguments") {
			names = append(names, parameter.Child("expression").Texts("column_names")...)
		}
		return Fold(n.Text("table_name")) == word || slices.ContainsFunc(names, func(name string) bool { return strings.Contains(Fold(name), word) })
	})
}
