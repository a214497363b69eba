package plan_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"

	"braid/internal/plan/syntax"
)

// A mutator changes DuckDB's syntax tree of a query at random. It knows nothing of
// types or scopes: most changes make nonsense, and DuckDB is asked which do not.
type mutator struct {
	*rand.Rand
	ask    syntax.Ask
	corpus []syntax.Node
}

// A mutation changes a query in place. It does nothing if the query has no place for it.
type mutation func(m *mutator, query syntax.Node)

// mutations are drawn evenly, so those that find more are listed more than once.
var mutations = []mutation{
	(*mutator).spliceExpression, (*mutator).repeatExpression, (*mutator).wrapExpression, (*mutator).wrapExpression,
	(*mutator).hoistExpression, (*mutator).renameColumn, (*mutator).shadowColumn, (*mutator).swapFunction,
	(*mutator).spliceClause, (*mutator).addClause, (*mutator).addClause, (*mutator).addItem, (*mutator).dropPart, (*mutator).regroup,
	(*mutator).flipSetting, (*mutator).flipSetting, (*mutator).wrapQuery, (*mutator).wrapQuery, (*mutator).replaceTable, (*mutator).joinTable,
	(*mutator).chainJoins,
}

func pick[T any](m *mutator, options []T) (chosen T) {
	if len(options) == 0 {
		return chosen
	}
	return options[m.IntN(len(options))]
}

func findAll(root syntax.Node, test func(syntax.Node) bool) (found []syntax.Node) {
	root.Walk(func(n syntax.Node) bool {
		if test(n) {
			found = append(found, n)
		}
		return true
	})
	return found
}

func isExpression(n syntax.Node) bool { return n["class"] != nil && n["class"] != "TYPE" }
func isColumn(n syntax.Node) bool     { return n["class"] == "COLUMN_REF" }
func isSelect(n syntax.Node) bool     { return n["type"] == "SELECT_NODE" }
func isQuery(n syntax.Node) bool      { return isSelect(n) || n["type"] == "SET_OPERATION_NODE" }
func isTable(n syntax.Node) bool      { return n["type"] == "BASE_TABLE" }

// overwrite makes n a copy of other, which may be a part of n.
func overwrite(n, other syntax.Node) {
	if n != nil && other != nil {
		other = other.Clone()
		clear(n)
		maps.Copy(n, other)
	}
}

// replaceExpression keeps the alias of the expression that it replaces.
func replaceExpression(n, other syntax.Node) {
	if n != nil && other != nil {
		alias := n["alias"]
		overwrite(n, other)
		n["alias"] = alias
	}
}

// plain is a node as its parent must hold it.
func plain(n syntax.Node) map[string]any { return n }

// fill parses a template, and puts copies of expressions in place of the columns that are named after them.
func fill(ask syntax.Ask, template string, parts map[string]syntax.Node) syntax.Node {
	query := must(syntax.Parse(ask, template))
	for _, n := range findAll(query, isColumn) {
		replaceExpression(n, parts[n.Texts("column_names")[0]])
	}
	return query
}

// nest parses a template, and puts a copy of a query in place of each (FROM hole).
func nest(ask syntax.Ask, template string, query syntax.Node) syntax.Node {
	outer := must(syntax.Parse(ask, template))
	for _, n := range findAll(outer, func(n syntax.Node) bool { return n.Child("from_table")["table_name"] == "hole" }) {
		overwrite(n, query)
	}
	return outer
}

func lines(text string) []string {
	all := strings.Split(strings.TrimSpace(text), "\n")
	for i := range all {
		all[i] = strings.TrimSpace(all[i])
	}
	return all
}

// name draws a name that the query has, or that of a table's column.
func (m *mutator) name(query syntax.Node) string {
	names := strings.Fields("id k j m f s d b")
	query.Walk(func(n syntax.Node) bool {
		if path := n.Texts("column_names"); len(path) > 0 {
			names = append(names, path[len(path)-1])
		}
		if isExpression(n) && n.Text("alias") != "" {
			names = append(names, n.Text("alias"), n.Text("alias"))
		}
		return true
	})
	return pick(m, names)
}

// operand draws an expression that is likely to have a meaning in a SELECT.
func (m *mutator) operand(block syntax.Node) syntax.Node {
	isValue := func(n syntax.Node) bool { return isExpression(n) && n["class"] != "STAR" }
	var options []syntax.Node
	switch m.IntN(3) {
	case 0:
		options = slices.DeleteFunc(block.Children("select_list"), func(n syntax.Node) bool { return !isValue(n) })
	case 1:
		options = findAll(block, isValue)
	}
	if len(options) == 0 {
		return syntax.Node{"class": "COLUMN_REF", "type": "COLUMN_REF", "alias": "", "column_names": []any{m.name(block)}}
	}
	return pick(m, options)
}

func (m *mutator) operands(block syntax.Node) map[string]syntax.Node {
	return map[string]syntax.Node{"$x": m.operand(block), "$y": m.operand(block)}
}

// template fills in SQL in which $x and $y are expressions, and $t is a table.
func (m *mutator) template(sql string, parts map[string]syntax.Node) syntax.Node {
	return fill(m.ask, strings.NewReplacer("$x", `"$x"`, "$y", `"$y"`, "$t", pick(m, tableNames)).Replace(sql), parts)
}

func (m *mutator) block(query syntax.Node) syntax.Node { return pick(m, findAll(query, isSelect)) }

func (m *mutator) spliceExpression(query syntax.Node) {
	replaceExpression(pick(m, findAll(query, isExpression)), pick(m, findAll(pick(m, m.corpus), isExpression)))
}

func (m *mutator) repeatExpression(query syntax.Node) {
	block := m.block(query)
	replaceExpression(pick(m, findAll(block, isExpression)), m.operand(block))
}

func (m *mutator) hoistExpression(query syntax.Node) {
	n := pick(m, findAll(query, isExpression))
	replaceExpression(n, pick(m, findAll(n, isExpression)))
}

var expressionTemplates = lines(`
	$x::VARCHAR
	$x::DECIMAL(9, 1)
	$x::DOUBLE
	try_cast($x AS SMALLINT)
	typeof($x)
	$x % 2
	-$x
	$x + $y
	$x > $y
	$x IS NULL
	$x IS NOT DISTINCT FROM $y
	NOT $x
	$x OR $y IS NULL
	$x IN ($y, NULL)
	coalesce($x, $y)
	nullif($x, $y)
	CASE WHEN $y IS NULL THEN NULL ELSE $x END
	[$x]
	{v: $x, w: $y}
	struct_pack($x)
	to_json($x)
	list_transform([$x], lambda e: (e, $y))
	unnest([$x, $y])
	unnest([$x, NULL, $x])
	unnest([1, 2])
	unnest(['p', 'q'])
	unnest($x)
	generate_subscripts([$x, $x], 1)
	NULL
	1
	'1'
	max($x)
	count(DISTINCT $x)
	sum($x) FILTER ($y IS NOT NULL)
	list($x)
	first($x ORDER BY $y, $x)
	grouping($x)
	max($x) OVER ()
	lag($x) OVER ()
	list($x) OVER (ROWS 1 PRECEDING)
	row_number() OVER ()
	count($x) OVER (PARTITION BY $y)
	rank() OVER (PARTITION BY $y ORDER BY $x)
	(SELECT $x)
	(SELECT max($x) FROM $t)
	(SELECT count(*) FROM (SELECT k AS key FROM $t) WHERE key = $x)
	(SELECT n FROM (SELECT j AS key, id AS n FROM $t) WHERE key < $x ORDER BY n DESC LIMIT 1)
	EXISTS (FROM (SELECT j AS key FROM $t) WHERE key = $x)
	$x IN (SELECT $x FROM $t)
	$x NOT IN (SELECT k FROM $t WHERE k > 1)`)

func (m *mutator) wrapExpression(query syntax.Node) {
	block := m.block(query)
	if n := pick(m, findAll(block, isExpression)); n != nil {
		parts := map[string]syntax.Node{"$x": n, "$y": m.operand(block)}
		wrapped := m.template("SELECT "+pick(m, expressionTemplates), parts).Children("select_list")[0]
		// A key must change in the select list and in GROUP BY alike, or DuckDB refuses the query.
		targets, text := []syntax.Node{n}, spelled(n)
		if m.IntN(2) == 0 {
			targets = findAll(block, func(other syntax.Node) bool { return isExpression(other) && spelled(other) == text })
		}
		for _, target := range targets {
			replaceExpression(target, wrapped)
		}
	}
}

// spelled is the same for expressions that are written alike.
func spelled(n syntax.Node) (text string) {
	n.Walk(func(part syntax.Node) bool {
		text += part.Text("type") + part.Text("function_name") + part.Text("text") + strings.Join(part.Texts("column_names"), ".") + " "
		return true
	})
	return text
}

func (m *mutator) renameColumn(query syntax.Node) {
	n := pick(m, findAll(query, isColumn))
	if n == nil {
		return
	}
	path := n.List("column_names")
	switch table := pick(m, findAll(query, isTable)); {
	case m.IntN(3) > 0:
		path[len(path)-1] = m.name(query)
	case len(path) > 1:
		n["column_names"] = path[1:]
	case table.Text("alias") != "":
		n["column_names"] = []any{table["alias"], path[0]}
	case table != nil:
		n["column_names"] = []any{table["table_name"], path[0]}
	}
}

func (m *mutator) shadowColumn(query syntax.Node) {
	if item := pick(m, m.block(query).Children("select_list")); item != nil {
		item["alias"] = pick(m, []string{m.name(query), m.name(query), strings.ToUpper(m.name(query)), ""})
	}
}

var functionFamilies = lines(`
	min max sum avg count list first last any_value median mode string_agg bit_or bool_and stddev histogram product count_if entropy geomean
	arg_max arg_min arg_max_null corr regr_count regr_avgx wavg
	row_number rank dense_rank percent_rank cume_dist
	lag lead first_value last_value
	+ - * / // % ||`)

func (m *mutator) swapFunction(query syntax.Node) {
	n := pick(m, findAll(query, func(n syntax.Node) bool { return n["function_name"] != nil }))
	for _, line := range functionFamilies {
		if family := strings.Fields(line); slices.Contains(family, n.Text("function_name")) {
			name := pick(m, family)
			n["function_name"], n["qualified_name"] = name, map[string]any{"path": []any{name}}
		}
	}
}

// clauses are the fields of a SELECT that belong together.
var clauses = [][]string{
	{"select_list"}, {"from_table"}, {"where_clause"}, {"having"}, {"qualify"}, {"modifiers"},
	{"group_expressions", "group_sets", "aggregate_handling"}, {"select_list", "group_expressions", "group_sets", "aggregate_handling", "having"},
}

func (m *mutator) spliceClause(query syntax.Node) {
	block, donor := m.block(query), m.block(pick(m, m.corpus)).Clone()
	for _, field := range pick(m, clauses) {
		block[field] = donor[field]
	}
}

var clauseTemplates = lines(`
	SELECT 1 WHERE $x IS NOT NULL
	SELECT 1 WHERE $x > 0
	SELECT 1 WHERE $x = $y
	SELECT 1 WHERE $x IN (SELECT j FROM $t)
	SELECT 1 HAVING $x IS NOT NULL
	SELECT 1 HAVING $x > 0
	SELECT 1 HAVING $x IN (SELECT j FROM $t)
	SELECT 1 HAVING count($x) > 1
	SELECT 1 HAVING EXISTS (FROM (SELECT j AS key FROM $t) WHERE key = $x)
	SELECT 1 QUALIFY rank() OVER (PARTITION BY $x ORDER BY $y DESC) = 1
	SELECT 1 QUALIFY count(*) OVER (PARTITION BY $x) > 1 AND $y IS NOT NULL
	SELECT 1 QUALIFY row_number() OVER () <= 3
	SELECT DISTINCT 1
	SELECT DISTINCT 1 ORDER BY $x
	SELECT DISTINCT ON ($x) 1
	SELECT DISTINCT ON ($x) 1 ORDER BY $y, 1
	SELECT 1 ORDER BY $x DESC, $y
	SELECT 1 ORDER BY $x NULLS FIRST, 1 LIMIT 4
	SELECT 1 ORDER BY ALL DESC
	SELECT 1 ORDER BY ALL LIMIT 5 OFFSET 1
	SELECT 1 LIMIT 3
	SELECT 1 OFFSET 2`)

func (m *mutator) addClause(query syntax.Node) {
	block := pick(m, findAll(query, isQuery))
	donor := m.template(pick(m, clauseTemplates), m.operands(block))
	for _, field := range []string{"where_clause", "having", "qualify", "modifiers"} {
		if _, has := block[field]; has && (donor.Child(field) != nil || len(donor.List(field)) > 0) {
			block[field] = donor[field]
		}
	}
}

func (m *mutator) addItem(query syntax.Node) {
	block := m.block(query)
	item := pick(m, m.block(pick(m, m.corpus)).Children("select_list")).Clone()
	if m.IntN(2) == 0 {
		item = m.template("SELECT "+pick(m, expressionTemplates), m.operands(block)).Children("select_list")[0]
	}
	items := block.List("select_list")
	block["select_list"] = slices.Insert(items, m.IntN(len(items)+1), any(plain(item)))
}

// dropPart takes away a clause, or one of a list of items, arguments or terms.
func (m *mutator) dropPart(query syntax.Node) {
	var drops []func()
	query.Walk(func(n syntax.Node) bool {
		for _, field := range []string{"where_clause", "having", "qualify", "filter", "filter_expr"} {
			if n[field] != nil {
				drops = append(drops, func() { n[field] = nil })
			}
		}
		for _, field := range []string{"select_list", "modifiers", "orders", "partitions", "arguments", "children", "using_columns", "group_sets"} {
			if list := n.List(field); len(list) > 0 {
				i := m.IntN(len(list))
				drops = append(drops, func() { n[field] = slices.Delete(list, i, i+1) })
			}
		}
		return true
	})
	pick(m, drops)()
}

var groupings = lines(`
	ALL
	ALL
	$x
	$x, $y
	1
	1, 2
	ROLLUP ($x)
	ROLLUP ($x, $y)
	ROLLUP (1, 2)
	CUBE ($x, $y)
	$x, ROLLUP ($y)
	GROUPING SETS (($x), ($y))
	GROUPING SETS (($x, $y), ())`)

// regroup groups a SELECT in another way, and mostly by the keys that it has.
func (m *mutator) regroup(query syntax.Node) {
	block := m.block(query)
	parts, keys := m.operands(block), block.Children("group_expressions")
	if len(keys) > 0 && m.IntN(4) > 0 {
		parts["$x"], parts["$y"] = keys[0], keys[len(keys)-1]
	}
	donor := m.template("SELECT $x, $y, count(*) GROUP BY "+pick(m, groupings), parts)
	for _, field := range []string{"group_expressions", "group_sets", "aggregate_handling"} {
		block[field] = donor[field]
	}
	if len(keys) == 0 && m.IntN(2) == 0 {
		block["select_list"] = donor["select_list"]
	}
}

// settings lists the values of the fields that choose among a few meanings.
var settings = map[string][]any{
	"join_type":       {"INNER", "LEFT", "RIGHT", "FULL", "FULL", "SEMI", "ANTI"},
	"ref_type":        {"REGULAR", "NATURAL", "ASOF"},
	"setop_type":      {"UNION", "UNION_BY_NAME", "EXCEPT", "INTERSECT"},
	"setop_all":       {true, false},
	"distinct":        {true, false},
	"ignore_nulls":    {true, false},
	"try_cast":        {true, false},
	"null_order":      {"NULLS FIRST", "NULLS LAST"},
	"exclude_clause":  {"NO_OTHER", "CURRENT_ROW", "GROUP", "TIES"},
	"end":             {"CURRENT_ROW_RANGE", "CURRENT_ROW_ROWS", "UNBOUNDED_FOLLOWING"},
	"with_ordinality": {"WITH_ORDINALITY", "WITHOUT_ORDINALITY"},
	"materialized":    {"CTE_MATERIALIZE_ALWAYS", "CTE_MATERIALIZE_NEVER"},
	"comparison_type": comparisonTypes,
	"type":            comparisonTypes,
}

var comparisonTypes = []any{"COMPARE_EQUAL", "COMPARE_NOTEQUAL", "COMPARE_LESSTHAN", "COMPARE_GREATERTHANOREQUALTO", "COMPARE_NOT_DISTINCT_FROM"}

func (m *mutator) flipSetting(query syntax.Node) {
	var flips []func()
	for _, field := range slices.Sorted(maps.Keys(settings)) {
		nodes := findAll(query, func(n syntax.Node) bool { return n[field] != nil && (field != "type" || n["class"] == "COMPARISON") })
		if len(nodes) > 0 {
			flips = append(flips, func() { pick(m, nodes)[field] = pick(m, settings[field]) })
		}
	}
	if len(flips) > 0 {
		pick(m, flips)()
	}
}

// In queryTemplates, q(x) names the first column of the query that is wrapped.
var queryTemplates = lines(`
	FROM (FROM hole)
	FROM (FROM hole) LIMIT 3
	FROM (FROM hole) OFFSET 2
	FROM (FROM hole) ORDER BY ALL DESC
	FROM (FROM hole) q(x) WHERE x IS NOT NULL
	FROM (FROM hole) q(x) WHERE x IS NULL OR x::VARCHAR > '1'
	FROM (FROM hole) q(x, y) WHERE y > 0
	FROM (FROM hole) q(x) WHERE x IN (SELECT k FROM $t) LIMIT 4
	SELECT count(*) FROM (FROM hole)
	SELECT y FROM (FROM hole) q(x, y)
	SELECT COLUMNS(*)::VARCHAR FROM (FROM hole)
	SELECT to_json(q) FROM (FROM hole) q
	SELECT * RENAME (x AS renamed) FROM (FROM hole) q(x)
	SELECT list(x), first(x) FROM (FROM hole) q(x)
	SELECT y, list(x) FROM (FROM hole) q(x, y) GROUP BY y
	SELECT x, count(*) FROM (FROM hole) q(x) GROUP BY ROLLUP (x)
	SELECT DISTINCT * FROM (FROM hole)
	SELECT DISTINCT ON (y) * FROM (FROM hole) q(x, y)
	SELECT *, row_number() OVER () AS place FROM (FROM hole)
	SELECT *, count(*) OVER () AS total FROM (FROM hole)
	SELECT *, unnest([2, 1]) AS copy FROM (FROM hole)
	SELECT *, (SELECT max(id) FROM $t) AS greatest FROM (FROM hole)
	SELECT q.*, t.id AS partner FROM (FROM hole) q(x) LEFT JOIN $t t ON x = t.id
	SELECT id, id IN (SELECT x FROM (FROM hole) q(x)) FROM $t
	SELECT id, (SELECT count(*) FROM (FROM hole) q(x) WHERE x = t.k) FROM $t t
	WITH w AS (FROM hole) FROM w
	WITH w AS (FROM hole) SELECT *, (SELECT count(*) FROM w) AS total FROM w
	WITH w AS (FROM hole) SELECT *, (SELECT count(*) FROM w) AS total FROM w LIMIT 2
	WITH w(x) AS (FROM hole) SELECT (SELECT list(x) FROM w), (SELECT x FROM w LIMIT 1)
	WITH w(x) AS (FROM hole) FROM w WHERE x = (SELECT max(x) FROM w)
	WITH w(x) AS (FROM hole) FROM (FROM w WHERE x IS NULL) UNION ALL FROM w WHERE x::VARCHAR < '2'
	WITH t2 AS (FROM hole) FROM t2
	(FROM hole) UNION ALL (FROM hole)
	(FROM hole) EXCEPT ALL (FROM (FROM hole) ORDER BY ALL LIMIT 2)`)

func (m *mutator) wrapQuery(query syntax.Node) {
	if m.IntN(2) == 0 {
		query = pick(m, findAll(query, isQuery))
	}
	overwrite(query, nest(m.ask, strings.ReplaceAll(pick(m, queryTemplates), "$t", pick(m, tableNames)), query))
}

// tableTemplates have the columns of a table, so that they can take its place.
var tableTemplates = lines(`
	FROM $t
	FROM $t WHERE id < 0
	FROM $t WHERE b
	FROM $t ORDER BY hash(id)
	FROM $t ORDER BY m DESC, id
	FROM $t ORDER BY j
	FROM $t ORDER BY id DESC LIMIT 15
	FROM $t ORDER BY s COLLATE nocase, id DESC
	FROM $t ORDER BY id DESC LIMIT 50%
	FROM t1 UNION ALL FROM $t
	FROM $t QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) <= 2
	SELECT * REPLACE (k::DECIMAL(9, 2) AS k, id::INTEGER AS id) FROM $t
	SELECT * REPLACE (k::DOUBLE AS k, j::HUGEINT AS j, d::TIMESTAMP AS d) FROM $t
	SELECT * REPLACE (k::VARCHAR AS k, id::DECIMAL(12, 1) AS id) FROM $t
	SELECT * REPLACE (1 AS j, 'a' AS s, NULL AS m) FROM $t
	SELECT * REPLACE (j AS k) FROM $t
	SELECT * REPLACE (unnest([k, j]) AS k) FROM (FROM $t ORDER BY id DESC)
	SELECT * REPLACE (row_number() OVER () AS id) FROM (FROM $t ORDER BY d, id)
	SELECT min(id) AS id, k, j, sum(m) AS m, max(f) AS f, max(s) AS s, min(d) AS d, bool_or(b) AS b FROM $t GROUP BY ROLLUP (k, j)
	SELECT * REPLACE ((SELECT max(m) FROM t2 o WHERE o.k = t.k) AS m) FROM $t t`)

func (m *mutator) replaceTable(query syntax.Node) {
	if ref := pick(m, findAll(query, isTable)); ref != nil {
		body := m.template(pick(m, tableTemplates), nil)
		if m.IntN(6) == 0 {
			body = pick(m, m.corpus)
		}
		asSubquery(ref, nest(m.ask, "FROM (FROM hole)", body))
	}
}

// asSubquery makes a reference to a table or a subquery read what the donor's FROM does, under its old names.
func asSubquery(ref, donor syntax.Node) {
	subquery := donor.Child("from_table")
	subquery["column_name_alias"], subquery["alias"] = ref["column_name_alias"], ref["alias"]
	if ref["alias"] == "" && isTable(ref) {
		subquery["alias"] = ref["table_name"]
	}
	overwrite(ref, subquery)
}

var joinTemplates = lines(`
	JOIN (SELECT DISTINCT m AS k FROM $t) USING (k)
	JOIN (SELECT DISTINCT k AS j FROM $t) USING (j)
	JOIN (SELECT id::DOUBLE AS id FROM $t) USING (id)
	JOIN (SELECT id, s AS name FROM $t) more USING (id)
	JOIN (SELECT k, count(*) AS n FROM $t GROUP BY k) USING (k)
	JOIN (VALUES (1), (3)) v(k) USING (k)
	JOIN (SELECT id AS key, 1 AS one FROM $t) ON key = $x
	JOIN (SELECT id AS key FROM $t) ON key = $x AND $y IS NOT NULL
	JOIN LATERAL (SELECT $x AS copy) ON true
	JOIN LATERAL (SELECT count(*) AS n FROM (SELECT k AS key FROM $t) WHERE key = $x) ON true
	JOIN unnest([$x, $y]) u(item) ON true`)

func (m *mutator) joinTable(query syntax.Node) {
	block := m.block(query)
	m.join(block, pick(m, joinTemplates), "", "", "LEFT", "RIGHT", "FULL", "SEMI", "ANTI")
}

// chainJoins joins two or three more tables USING one name, which each has in a type of its own.
func (m *mutator) chainJoins(query syntax.Node) {
	block, name := m.block(query), pick(m, []string{"id", "k", "j"})
	for range 2 + m.IntN(2) {
		typ := pick(m, []string{"INTEGER", "INTEGER", "BIGINT", "DECIMAL(9, 1)", "DOUBLE"})
		m.join(block, fmt.Sprintf("JOIN (SELECT DISTINCT %s::%s AS %[1]s FROM $t) USING (%[1]s)", name, typ), "", "LEFT", "RIGHT", "FULL", "FULL", "SEMI")
	}
}

func (m *mutator) join(block syntax.Node, template string, kinds ...string) {
	join := m.template("FROM hole "+pick(m, kinds)+" "+template, m.operands(block)).Child("from_table")
	join["left"], block["from_table"] = block["from_table"], plain(join)
}
