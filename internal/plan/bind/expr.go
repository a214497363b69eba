package bind

import (
	"fmt"
	"regexp"
	"slices"
	"strings"

	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

var comparisons = map[string]string{
	"COMPARE_EQUAL": "=", "COMPARE_NOTEQUAL": "<>",
	"COMPARE_LESSTHAN": "<", "COMPARE_LESSTHANOREQUALTO": "<=",
	"COMPARE_GREATERTHAN": ">", "COMPARE_GREATERTHANOREQUALTO": ">=",
	"COMPARE_DISTINCT_FROM": "IS DISTINCT FROM", "COMPARE_NOT_DISTINCT_FROM": rel.Same,
}

func (k *block) expr(n syntax.Node) *rel.Expr {
	if key := k.repeatedKey(n); key != nil {
		return key
	}
	switch n.Text("class") {
	case "COLUMN_REF":
		e := k.column(n.Texts("column_names"))
		if e.Any(k.isCollated) {
			giveUp("a collation")
		}
		if k.inHaving && groupsByAll(k.tree) {
			k.groupAlsoBy(e)
		}
		return e
	case "CONSTANT":
		return literal(n.Child("literal"))
	case "FUNCTION":
		return k.function(n)
	case "WINDOW":
		return k.window(n)
	case "OPERATOR", "CONJUNCTION":
		return k.operator(n)
	case "SUBQUERY":
		return k.subquery(n)
	case "LAMBDA":
		return k.lambda(n)
	case "CASE":
		return k.cases(n)
	case "COMPARISON":
		if op, ok := comparisons[n.Text("type")]; ok {
			return rel.Infix(op, k.expr(n.Child("left")), k.expr(n.Child("right")))
		}
	case "BETWEEN":
		return between(k.expr(n.Child("input")), k.expr(n.Child("lower")), k.expr(n.Child("upper")))
	case "CAST":
		if n.Flag("try_cast") {
			return rel.Form("", "TRY_CAST("+rel.Hole+" AS "+typeName(n.Child("type_expr"))+")", k.expr(n.Child("child")))
		}
		return rel.Form(rel.CastOp, "CAST("+rel.Hole+" AS "+typeName(n.Child("type_expr"))+")", k.expr(n.Child("child")))
	}
	panic(unfollowed("a " + strings.ToLower(n.Text("class")) + " expression of this form"))
}

func between(x, low, high *rel.Expr) *rel.Expr {
	return rel.Form(rel.Between, "("+rel.Hole+" BETWEEN "+rel.Hole+" AND "+rel.Hole+")", x, low, high)
}

func literal(n syntax.Node) *rel.Expr {
	text := n.Text("text")
	switch n.Text("kind") {
	case "NULL_LITERAL":
		return rel.Constant("NULL", "")
	case "STRING":
		if !strings.Contains(text, rel.Hole) {
			return rel.Text(text)
		}
	case "INTEGER", "NUMERIC", "BOOLEAN":
		if strings.HasPrefix(text, "-") {
			return rel.Constant("("+text+")", text)
		}
		return rel.Constant(text, text)
	case "HEX":
		return rel.Constant("x"+sqltext.Quote(text), "")
	}
	panic(unfollowed("a literal of this form"))
}

var simpleName = regexp.MustCompile(`^[A-Za-z_][A-Za-z0-9_]*$`)

func typeName(n syntax.Node) string {
	if n.Text("class") == "CONSTANT" {
		return literal(n.Child("literal")).String()
	}
	name := n.Text("type_name")
	if n.Text("class") != "TYPE" || len(n.Child("qualified_name").List("path")) != 1 {
		giveUp("a type of this form")
	}
	parts := rel.Each(n.Children("children"), func(child syntax.Node) string {
		if alias := child.Text("alias"); alias != "" {
			return sqltext.Name(alias) + " " + typeName(child)
		}
		return typeName(child)
	})
	switch {
	case syntax.Fold(name) == "list" && len(parts) == 1:
		return parts[0] + "[]"
	case syntax.Fold(name) == "array" && len(parts) == 2:
		return parts[0] + "[" + parts[1] + "]"
	case !simpleName.MatchString(name) || syntax.Fold(name) == "null":
		name = sqltext.Name(name)
	}
	if len(parts) == 0 {
		return name
	}
	return name + "(" + strings.Join(parts, ", ") + ")"
}

// column resolves a name: a lambda's parameter, then in each enclosing block
// a table's column, a column's field, or an item of the select list.
func (k *block) column(path []string) *rel.Expr {
	for _, p := range slices.Backward(k.params) {
		if p.name == syntax.Fold(path[0]) {
			if len(lookup(k.fields, "", p.name)) > 0 || len(path) > 1 && len(lookup(k.fields, path[0], path[1])) > 0 {
				giveUp("a lambda whose parameter hides a column")
			}
			return member(p.expr, path[1:])
		}
	}
	for scope := k; scope != nil; scope = scope.outer {
		found, rest := lookup(scope.fields, "", path[0]), path[1:]
		if len(path) > 1 {
			found = rel.Keep(found, func(f field) bool { return !rel.IsPlain(f.column.Type) }) // the others have no fields
			if qualified := lookup(scope.fields, path[0], path[1]); len(qualified) > 0 {
				found, rest = qualified, path[2:]
			} else if listers[syntax.Fold(path[1])] && len(lookup(found, path[0], path[0])) > 0 { // in FROM unnest(l) t, both t and t.unnest are the item
				giveUp("an unclear name, %s", path[0])
			}
		}
		isTable := slices.ContainsFunc(scope.fields, func(f field) bool { return syntax.Fold(f.table) == syntax.Fold(path[0]) })
		switch {
		case len(found) == 1 && len(path) == 1 && scope.inHaving:
			return scope.havingColumn(found[0])
		case len(found) == 1:
			return member(rel.Ref(found[0].column), rest)
		case len(found) > 1, isTable && len(path) == 1:
			giveUp("an unclear name, %s", path[0])
		case len(path) == 1 && scope.alias(path[0]) != nil:
			if scope != k && scope.alias(path[0]).Expands() { // the subquery would unnest the list again
				giveUp("a subquery that reads the alias of an unnest")
			}
			return scope.alias(path[0])
		}
	}
	panic(unfollowed("a name that only DuckDB can resolve, " + strings.Join(path, ".")))
}

// spelled gives the last name of a path in the case that its table has it in.
// DuckDB names the value so, and UNPIVOT and to_json make values of names.
// It is empty if the path is not one table's column.
func (k *block) spelled(path []string) string {
	if len(path) == 0 {
		return ""
	}
	table, name := "", path[len(path)-1]
	if len(path) > 1 {
		table = path[len(path)-2]
	}
	for scope := k; scope != nil; scope = scope.outer {
		if found := lookup(scope.fields, table, name); len(found) > 0 && found[0].merge().coalesced {
			break
		} else if len(found) > 0 {
			return found[0].name
		}
	}
	return ""
}

// havingColumn resolves a name in HAVING, where an alias hides a column unless
// GROUP BY names that column.
func (k *block) havingColumn(f field) *rel.Expr {
	column, alias := rel.Ref(f.column), k.alias(f.name)
	switch {
	case alias != nil && groupsByAll(k.tree):
	case alias == nil, slices.ContainsFunc(k.groups, column.Equal) && !hasTwoNames(k.fields, f.column):
		return column
	case slices.Contains(rel.Uses(k.groups...), f.column):
		giveUp("an unclear name in HAVING, %s", f.name)
	}
	return alias
}

// hasTwoNames reports whether a column is two to DuckDB, which may group by only one of them.
func hasTwoNames(fields []field, c *rel.Column) bool {
	same := rel.Keep(fields, func(f field) bool { return f.column == c && !f.hidden })
	return len(same) > 1
}

func (k *block) alias(name string) *rel.Expr {
	items := rel.Keep(k.items, func(it item) bool { return it.aliased && syntax.Fold(it.name) == syntax.Fold(name) })
	if len(items) > 1 {
		giveUp("a repeated alias, %s", name)
	}
	if len(items) == 0 {
		return nil
	}
	return items[0].expr
}

func member(e *rel.Expr, path []string) *rel.Expr {
	for _, name := range path {
		e = rel.Form("", "("+rel.Hole+")."+sqltext.Name(name), e)
	}
	return e
}

// infixes stay operators. DuckDB parses j->'a'->>'b' as j->('a'->>'b'), and mends that only for an operator.
var infixes = syntax.Set("+ - * / // % || ~~ !~~ ~~* !~~* & | << >> ** ^ ->>")

func (k *block) function(n syntax.Node) *rel.Expr {
	name := syntax.Fold(n.Text("function_name"))
	switch {
	case rel.Aggregators[name]:
		return k.aggregate(n, name)
	case aggregateMacros[name]:
		return k.aggregateMacro(n, name)
	case name == "alias":
		giveUp("alias()")
	}
	args, form := k.arguments(n)
	switch {
	case n.Text("schema") != "" && len(args) == len(n.List("arguments")):
		// Grouping sets find their keys by how they are spelled, so main.f(x) must not pass for f(x).
		return rel.Form(name, "("+sqltext.Name(name)+"("+form+"))", args...)
	case infixes[name] && len(args) == 2:
		return rel.Infix(name, args...)
	case simpleName.MatchString(name) && !keywords[name]:
		return rel.Form(name, name+"("+form+")", args...)
	}
	return rel.Form(name, sqltext.Name(name)+"("+form+")", args...)
}

// keywords are functions whose names have a grammar of their own.
var keywords = syntax.Set("position overlay trim substring extract left right row if nullif map struct array")

// arguments reads those of a scalar function.
func (k *block) arguments(n syntax.Node) (args []*rel.Expr, form string) {
	if n.Flag("distinct") || n["filter"] != nil || len(n.Child("order_bys").List("orders")) > 0 {
		giveUp("%s() with DISTINCT, FILTER or ORDER BY", n.Text("function_name"))
	}
	return k.namedArguments(n)
}

func (k *block) namedArguments(n syntax.Node) (args []*rel.Expr, form string) {
	var holes []string
	for _, argument := range syntax.Arguments(n) {
		hole, value := rel.Hole, argument.Child("expression")
		if name := argument.Text("name"); name != "" {
			hole = sqltext.Name(name) + " := " + hole
		} else if namesFields(n) && (len(holes) > 0 || namesFirst(n)) {
			hole = sqltext.Name(k.fieldName(value.Texts("column_names"))) + " := " + hole
		}
		args, holes = append(args, k.expr(value)), append(holes, hole)
	}
	return args, strings.Join(holes, ", ")
}

// fieldName is the name that a struct's field takes from its value. DuckDB's choice is
// plain only for a column that is spelled as its table has it, or a lambda's parameter.
func (k *block) fieldName(path []string) string {
	if len(path) == 1 && slices.ContainsFunc(k.params, func(p param) bool { return p.name == path[0] }) {
		return path[0]
	}
	if found := k.spelled(path); found == "" || found != path[len(path)-1] {
		giveUp("a struct's field without a name of its own")
	}
	return path[len(path)-1]
}

// CheckFieldNames refuses struct_pack(t.x % 2) and its like, where DuckDB has accepted the
// expression as a key of GROUP BY. DuckDB then calls the field "(memory.main.t.x % 2)", after the
// database that holds t, so no one name is right, and to_json would show whichever a task made up.
func CheckFieldNames(tree syntax.Node, tables []string) error {
	isBareTable := func(ref syntax.Node) bool {
		return ref.Text("type") == "BASE_TABLE" && ref.Text("alias") == "" && slices.Contains(tables, syntax.Fold(ref.Text("table_name")))
	}
	if tree.Any(func(n syntax.Node) bool {
		return len(n.List("group_expressions")) > 0 && n.Child("from_table").Any(isBareTable) && n.Any(namesFieldAfterKey)
	}) {
		return &syntax.Refusal{Reason: "a struct's field needs a name if its value is a computed key of GROUP BY, or GROUPING(): " +
			"write struct_pack(name := value)"}
	}
	return nil
}

func namesFieldAfterKey(call syntax.Node) bool {
	if !namesFields(call) {
		return false
	}
	for i, argument := range syntax.Arguments(call) {
		value := argument.Child("expression")
		function := syntax.Fold(value.Text("function_name"))
		hasOwnName := argument.Text("name") != "" || value.Text("class") == "COLUMN_REF" || value.Text("class") == "WINDOW" ||
			rel.Aggregators[function] || aggregateMacros[function]
		if !hasOwnName && (i > 0 || namesFirst(call)) && value.Any(func(n syntax.Node) bool { return n.Text("class") == "COLUMN_REF" }) {
			return true
		}
	}
	return false
}

// Some functions name a struct's fields after the columns that they are given,
// and the planner renames columns.
func namesFields(call syntax.Node) bool {
	name := syntax.Fold(call.Text("function_name"))
	return namesFirst(call) || name == "struct_insert" || name == "struct_update"
}

func namesFirst(call syntax.Node) bool {
	name := syntax.Fold(call.Text("function_name"))
	return name == "struct_pack" || name == "union_value"
}

func (k *block) operator(n syntax.Node) *rel.Expr {
	children, kind := n.Children("children"), n.Text("type")
	args := rel.Each(children, k.expr)
	switch kind {
	case "CONJUNCTION_AND":
		return rel.And(args...)
	case "CONJUNCTION_OR":
		return rel.Or(args...)
	case "OPERATOR_NOT":
		return rel.Not(args[0])
	case "OPERATOR_IS_NULL":
		return rel.Postfix(args[0], rel.IsNull)
	case "OPERATOR_IS_NOT_NULL":
		return rel.Postfix(args[0], rel.IsNotNull)
	case "OPERATOR_COALESCE":
		return rel.Call("coalesce", args...)
	case "OPERATOR_TRY":
		return rel.Form("try", "TRY("+rel.Hole+")", args...)
	case "COMPARE_IN":
		return rel.In(args[0], args[1:]...)
	case "COMPARE_NOT_IN":
		return rel.Not(rel.In(args[0], args[1:]...))
	case "ARRAY_CONSTRUCTOR":
		return rel.Form("list_value", "ARRAY["+rel.Holes(len(args), ", ")+"]", args...)
	case "ARRAY_EXTRACT":
		return rel.SQL("(?)[?]", args...)
	case "ARRAY_SLICE":
		return rel.SQL("(?)["+rel.Holes(len(args)-1, ":")+"]", args...)
	case "STRUCT_EXTRACT":
		return member(args[0], []string{args[1].Value})
	case "GROUPING_FUNCTION":
		return k.grouping(args)
	}
	panic(unfollowed("the operator " + kind))
}

func (k *block) cases(n syntax.Node) *rel.Expr {
	var args []*rel.Expr
	for _, check := range n.Children("case_checks") {
		args = append(args, k.expr(check.Child("when_expr")), k.expr(check.Child("then_expr")))
	}
	return rel.SQL("CASE"+strings.Repeat(" WHEN ? THEN ?", len(args)/2)+" ELSE ? END", append(args, k.expr(n.Child("else_expr")))...)
}

// A param is a lambda's parameter, under a name that no column has.
type param struct {
	name string
	expr *rel.Expr
}

func (k *block) lambda(n syntax.Node) *rel.Expr {
	if n.Text("syntax_type") != "LAMBDA_KEYWORD" { // the arrow that reaches into JSON
		return rel.SQL("(? -> ?)", k.expr(n.Child("lhs")), k.expr(n.Child("expr")))
	}
	defer func(outer []param) { k.params = outer }(k.params)
	var names []string
	n.Child("lhs").Walk(func(m syntax.Node) bool {
		for _, name := range m.Texts("column_names") {
			// The old name stays a part of the new, since grouping sets tell lambdas apart by it.
			fresh := sqltext.Name(fmt.Sprint(syntax.Fold(name), " ", len(k.params)))
			k.params, names = append(k.params, param{syntax.Fold(name), rel.Form("", fresh)}), append(names, fresh)
		}
		return true
	})
	return rel.Form("", "lambda "+strings.Join(names, ", ")+": "+rel.Hole, k.expr(n.Child("expr")))
}

func (k *block) order(terms []syntax.Node) []rel.Order {
	return rel.Each(terms, func(term syntax.Node) rel.Order { return direction(term, k.expr(term.Child("expression"))) })
}
