package expand

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/base/ddl"
	"braid/internal/base/sqltext"
	"braid/internal/plan/syntax"
)

// macro finds the macro that a call means, and its arguments. In x.f(y), x is a schema if it has such a
// macro, and otherwise the first argument. No macro has a built-in function's name, so none hides one.
//
// Anyone may make a schema with a column's name, and so take over the column's calls. So of two meanings
// a call has that of its author's own macro. It is refused if both are the author's, or neither is.
func (e *expander) macro(call syntax.Node, s scope) (d ddl.Definition, arguments []syntax.Node, found bool, err error) {
	path, name := pathOf(call), call.Text("function_name")
	if call.Flag("is_operator") || len(path) == 0 {
		return d, nil, false, nil
	}
	d, found = e.find(ddl.Macro, schemasOf(path, s.macros), name)
	own, withReceiver := call.Children("arguments"), syntax.Arguments(call)
	if len(withReceiver) == len(own) || syntax.Fold(call.Text("schema")) == ddl.Public {
		return d, own, found, nil
	}
	if found && syntax.Fold(path[0]) == ddl.Database {
		return d, own, true, nil
	}
	method, isMethod := e.find(ddl.Macro, s.macros, name)
	if !found {
		return method, withReceiver, isMethod, nil
	}
	if !isMethod || !s.hasColumns || method.Key() == d.Key() {
		return d, own, true, nil
	}
	_, mismatch := e.bind(method, withReceiver)
	switch ownsMethod, ownsOther := e.Owners[method.Key()] == s.author, e.Owners[d.Key()] == s.author; {
	case mismatch != nil, ownsOther && !ownsMethod:
		return d, own, true, nil
	case ownsMethod && !ownsOther:
		return method, withReceiver, true, nil
	}
	return d, own, true, refuse("%s() could call the macro %s, or the macro %s on a column %s; write %s.%[2]s(...) or %[6]s(%[4]s, ...)",
		strings.Join(path, "."), d.Key(), method.Key(), path[0], ddl.Database, name)
}

func (e *expander) call(n syntax.Node, s scope) error {
	d, arguments, found, err := e.macro(n, s)
	switch {
	case err != nil:
		return err
	case !found:
		return cmp.Or(refuseWrittenOut(n), e.below(n, s))
	case d.Tabular:
		return refuse("macro %s gives a table; call it in FROM", d.Key())
	case n.Text("class") == "WINDOW" || n.Flag("distinct") || n.Flag("export_state") || n.Child("filter") != nil || len(n.Child("order_bys").List("orders")) > 0:
		return refuse("macro %s cannot be called with OVER, DISTINCT, FILTER or ORDER BY; write those in its definition", d.Key())
	case d.Python != nil:
		return e.python(n, d, arguments, s)
	}
	body, err := e.instance(d, arguments, &s)
	if err != nil {
		return err
	}
	become(n, body.Children("select_list")[0])
	return e.visit(n, s)
}

func (e *expander) tableCall(ref syntax.Node, s scope) error {
	d, arguments, found, err := e.macro(ref.Child("function"), s)
	switch {
	case err != nil:
		return err
	case !found:
		return e.below(ref, s)
	case !d.Tabular:
		return refuse("macro %s gives a value, and cannot be called in FROM", d.Key())
	case ref.Text("with_ordinality") == "WITH_ORDINALITY":
		return refuse("macro %s cannot be called WITH ORDINALITY; number its rows with row_number()", d.Key())
	}
	body, err := e.instance(d, arguments, &s)
	if err != nil {
		return err
	}
	holder, err := e.parse("FROM (SELECT 1)")
	if err != nil {
		return err
	}
	subquery := holder.Child("from_table")
	subquery.Child("subquery")["node"] = map[string]any(body)
	subquery["column_name_alias"], subquery["sample"] = ref["column_name_alias"], ref["sample"]
	become(ref, subquery)
	return e.visit(body, s)
}

// become changes a node in place, and keeps its alias.
func become(n, other syntax.Node) {
	alias, other := n["alias"], maps.Clone(other)
	clear(n)
	maps.Copy(n, other)
	n["alias"] = alias
}

// instance gives a macro's query with a call's arguments in place of its parameters, and the scope in which to expand that.
//
// The arguments are expanded along with the rest, since they too are bound where they land. So f(f(x)) comes
// to f within f, and only the limit on uses can stop macros that call each other for ever.
func (e *expander) instance(d ddl.Definition, arguments []syntax.Node, s *scope) (syntax.Node, error) {
	unnested := *s
	body, err := e.enter(d, &unnested)
	if err != nil {
		return nil, err
	}
	values, err := e.bind(d, arguments)
	if err != nil {
		return nil, err
	}
	sub := substitution{expander: e, macro: d, caller: *s, values: values}
	return body, sub.visit(body, hiding{})
}

// bind gives the expression for each of a macro's parameters, by its folded name.
func (e *expander) bind(d ddl.Definition, arguments []syntax.Node) (map[string]syntax.Node, error) {
	values, named := map[string]syntax.Node{}, false
	mismatch := refuse("macro %s is called with the wrong arguments; it takes %s", d.Key(), sqltext.OneLine(d.Signature()))
	for i, argument := range arguments {
		name := syntax.Fold(argument.Text("name"))
		if named = named || name != ""; !named && i < len(d.Parameters) {
			name = syntax.Fold(d.Parameters[i].Name)
		}
		if values[name] != nil || !declares(d.Parameters, name) {
			return nil, mismatch
		}
		values[name] = argument.Child("expression")
	}
	for _, p := range d.Parameters {
		if values[syntax.Fold(p.Name)] != nil {
			continue
		}
		if p.Default == "" {
			return nil, mismatch
		}
		value, err := e.expression(p.Default)
		if err != nil {
			return nil, err
		}
		values[syntax.Fold(p.Name)] = value
	}
	return values, nil
}

func declares(parameters []ddl.Parameter, name string) bool {
	return slices.ContainsFunc(parameters, func(p ddl.Parameter) bool { return syntax.Fold(p.Name) == name })
}

func (e *expander) expression(sql string) (syntax.Node, error) {
	query, err := e.parse("SELECT (" + sql + "\n)")
	if err != nil {
		return nil, err
	}
	return query.Children("select_list")[0], nil
}

// A substitution puts one call's arguments into a macro's query.
type substitution struct {
	*expander
	macro  ddl.Definition
	caller scope
	values map[string]syntax.Node
}

// hiding is what a macro has put between one place in its query and its caller's columns.
type hiding struct {
	// tables has the names of the items of FROM, and is nil outside a query that has one.
	tables  map[string]bool
	lambdas []string
}

func (sub substitution) visit(n syntax.Node, h hiding) (err error) {
	if from := n.Child("from_table"); from != nil && from.Text("type") != "EMPTY" {
		h.tables = maps.Collect(maps.All(h.tables))
		from.Walk(func(item syntax.Node) bool {
			h.tables[syntax.Fold(cmp.Or(item.Text("alias"), item.Text("table_name"), item.Text("function_name")))] = true
			return true
		})
	}
	if n.Text("syntax_type") == "LAMBDA_KEYWORD" {
		h.lambdas = append(slices.Clip(h.lambdas), lambdaParameters(n)...)
		return sub.visit(n.Child("expr"), h)
	}
	if path := n.Texts("column_names"); len(path) > 0 {
		return sub.column(n, path, h)
	}
	if path := pathOf(n); n.Text("class") == "FUNCTION" && len(path) > 1 && sub.values[syntax.Fold(path[0])] != nil {
		syntax.CallPlainly(n)
	}
	for _, child := range childrenOf(n) {
		err = cmp.Or(err, sub.visit(child, h))
	}
	return err
}

func lambdaParameters(lambda syntax.Node) (names []string) {
	lambda.Child("lhs").Walk(func(n syntax.Node) bool {
		for _, name := range n.Texts("column_names") {
			names = append(names, syntax.Fold(name))
		}
		return true
	})
	return names
}

// column replaces a parameter, or a field of one, such as p.x.
func (sub substitution) column(n syntax.Node, path []string, h hiding) error {
	name := syntax.Fold(path[0])
	value := sub.values[name]
	if value == nil || slices.Contains(h.lambdas, name) {
		return nil
	}
	if len(path) > 1 && h.tables[name] {
		return refuse("macro %s has both a parameter and a table named %s; rename one of them", sub.macro.Key(), name)
	}
	if column := sub.captured(value, h); column != "" {
		return refuse("the argument %s could be taken for something of that name inside macro %s; give its table an alias that the macro "+
			"does not use, and write it as alias.column", column, sub.macro.Key())
	}
	value = value.Clone()
	for _, field := range path[1:] {
		extract, err := sub.expression("(1 + 1)." + sqltext.Name(field))
		if err != nil {
			return err
		}
		value["alias"], extract.List("children")[0] = "", map[string]any(value)
		value = extract
	}
	become(n, value)
	return nil
}

// captured names a column in an argument that might mean something else where the argument is put.
//
// In a select list, DuckDB qualifies an argument's columns with their tables before it substitutes. In
// WHERE it does not, and the macro's own column of that name wins. The two agree, and so
// plain substitution is exact, if the column is qualified already, by a table that the macro does not hide.
func (sub substitution) captured(argument syntax.Node, h hiding) (column string) {
	var visit func(n syntax.Node, own []string)
	visit = func(n syntax.Node, own []string) {
		if n.Text("syntax_type") == "LAMBDA_KEYWORD" {
			own = append(slices.Clip(own), lambdaParameters(n)...)
		}
		if path := n.Texts("column_names"); len(path) > 0 {
			first := syntax.Fold(path[0])
			isColumn := !slices.Contains(own, first) && !declares(sub.Parameters, first) && !syntax.IsClockWord(first)
			qualified := len(path) > 1 && sub.caller.from[first] != nil && !h.tables[first]
			if isColumn && (slices.Contains(h.lambdas, first) || h.tables != nil && !qualified) {
				column = strings.Join(path, ".")
			}
		}
		for _, child := range childrenOf(n) {
			if child.Child("cte_map") == nil { // DuckDB leaves a subquery's columns as they are
				visit(child, own)
			}
		}
	}
	visit(argument, nil)
	return column
}

// positionalTerms lists the expressions of a query in whose place a bare number or name would mean one of its own columns.
func positionalTerms(query syntax.Node) []syntax.Node {
	terms := query.Children("group_expressions")
	for _, modifier := range query.Children("modifiers") {
		terms = append(terms, modifier.Children("distinct_on_targets")...)
		for _, order := range modifier.Children("orders") {
			terms = append(terms, order.Child("expression"))
		}
	}
	return terms
}

// keepAsExpression keeps ORDER BY f(1) from becoming ORDER BY 1, and ORDER BY f(x) from naming a column of the output.
func (e *expander) keepAsExpression(term syntax.Node) error {
	if !slices.Contains([]string{"CONSTANT", "COLUMN_REF", "COLLATE", "POSITIONAL_REFERENCE"}, term.Text("class")) {
		return nil
	}
	wrapped, err := e.expression("coalesce(1)")
	if err != nil {
		return fmt.Errorf("wrap a macro's value: %w", err)
	}
	wrapped.List("children")[0] = map[string]any(term.Clone())
	become(term, wrapped)
	return nil
}
