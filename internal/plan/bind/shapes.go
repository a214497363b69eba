package bind

import (
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strings"

	"braid/internal/plan/syntax"
)

// This file lists every shape of DuckDB's syntax tree that the binder was written for.
//
// The binder reads the fields that it knows, and so by itself would pass over any other
// in silence, and plan a different query. Therefore each query block is first compared
// with the list. If it has a class, a field or a value that is not listed, no part of the
// binder interprets it, and DuckDB runs it whole. A new DuckDB can thus make a query slow,
// which the tests notice, but cannot make it wrong by adding to the tree.
//
// To be listed does not mean to be split: the binder knows what a sample or a PIVOT is, and
// gives up on them itself. But it may then still filter and prune their inputs.

// A rule accepts or rejects the value of one field. It describes what it does not know, or gives "".
type rule func(c checker, value any) string

// An object has a rule for each field that it may have.
type object map[string]rule

// A checker compares a tree with the list.
type checker struct {
	// nested says whether to enter subqueries and WITH entries. Those are blocks of their own.
	nested bool
}

// unknownInBlock describes the first thing in one query block that is not listed, or gives "".
func unknownInBlock(query syntax.Node) string { return queryNode(checker{}, map[string]any(query)) }

// unknownInTree is unknownInBlock for a query with all that it contains.
func unknownInTree(query syntax.Node) string {
	return queryNode(checker{nested: true}, map[string]any(query))
}

// shapes has an entry for each family of nodes. It is filled by init, as its rules refer to it.
var shapes struct{ queries, modifiers, tables, expressions map[string]object }

func queryNode(c checker, v any) string  { return c.variant(shapes.queries, "type", v) }
func modifier(c checker, v any) string   { return c.variant(shapes.modifiers, "type", v) }
func tableRef(c checker, v any) string   { return c.variant(shapes.tables, "type", v) }
func expression(c checker, v any) string { return c.variant(shapes.expressions, "class", v) }

func init() {
	shapes.queries, shapes.modifiers = queryShapes(), modifierShapes()
	shapes.tables, shapes.expressions = tableShapes(), expressionShapes()
}

var (
	expressions   = each(expression)
	qualifiedName = fields(object{"path": each(text)})
	subquery      = fields(object{"node": nestedQuery, "named_param_map": unset})
	arguments     = each(fields(object{"name": text, "expression": expression}))
	orderTerms    = each(fields(object{
		"type":       oneOf("ORDER_DEFAULT", "ASCENDING", "DESCENDING"),
		"null_order": oneOf("ORDER_DEFAULT", "NULLS FIRST", "NULLS LAST"),
		"expression": expression,
	}))
)

func queryShapes() map[string]object {
	entry := object{
		"query_node": nestedQuery, "aliases": each(text),
		"materialized": oneOf("CTE_MATERIALIZE_DEFAULT", "CTE_MATERIALIZE_ALWAYS", "CTE_MATERIALIZE_NEVER"),
		"key_targets":  unset, "payload_aggregates": unset,
	}
	common := object{
		"modifiers": each(modifier),
		"cte_map":   fields(object{"map": each(fields(object{"key": text, "value": fields(entry)}))}),
	}
	return withCommon(common, map[string]object{
		"SELECT_NODE": {
			"select_list": expressions, "from_table": tableRef, "where_clause": optional(expression),
			"group_expressions": expressions, "group_sets": each(each(number)),
			"aggregate_handling": oneOf("STANDARD_HANDLING", "FORCE_AGGREGATES"),
			"having":             optional(expression), "qualify": optional(expression), "sample": leftToDuckDB,
		},
		"SET_OPERATION_NODE": {
			"setop_type": oneOf("UNION", "UNION_BY_NAME", "INTERSECT", "EXCEPT"), "setop_all": flag,
			"children": each(nestedQuery), "left": unset, "right": unset,
		},
		"RECURSIVE_CTE_NODE": {
			"cte_name": text, "union_all": flag, "aliases": each(text), "left": nestedQuery, "right": nestedQuery, "key_targets": unset,
		},
	})
}

func modifierShapes() map[string]object {
	return map[string]object{
		"DISTINCT_MODIFIER": {"distinct_on_targets": expressions},
		"ORDER_MODIFIER":    {"orders": orderTerms},
		"LIMIT_MODIFIER":    {"limit": optional(expression), "offset": optional(expression), "limit_type": oneOf("ROW_COUNT", "PERCENTAGE")},
	}
}

func tableShapes() map[string]object {
	common := object{"alias": text, "sample": leftToDuckDB, "query_location": number, "query_location_length": number}
	return withCommon(common, map[string]object{
		"EMPTY": {},
		"BASE_TABLE": {
			"table_name": text, "schema_name": text, "catalog_name": text, "qualified_name": qualifiedName,
			"column_name_alias": each(text), "at_clause": unset,
		},
		"SUBQUERY":        {"subquery": subquery, "column_name_alias": each(text)},
		"EXPRESSION_LIST": {"values": each(expressions), "expected_names": unset, "expected_types": unset},
		"TABLE_FUNCTION": {
			"function": expression, "column_name_alias": each(text), "with_ordinality": oneOf("WITH_ORDINALITY", "WITHOUT_ORDINALITY"),
		},
		"JOIN": {
			"left": tableRef, "right": tableRef, "condition": optional(expression), "using_columns": each(text),
			"join_type":     oneOf("INNER", "LEFT", "RIGHT", "FULL", "OUTER", "SEMI", "ANTI"),
			"ref_type":      oneOf("REGULAR", "CROSS", "NATURAL", "ASOF", "POSITIONAL"),
			"is_implicit":   flag, // a comma, which the tree's shape has already accounted for
			"delim_flipped": unset, "duplicate_eliminated_columns": unset,
			"ranking_expression": unset, "nearest_approx": unset,
			"nearest_count": number, "nearest_order_type": text, // they mean something only with a ranking_expression
		},
		"PIVOT": {
			"source": tableRef, "aggregates": expressions, "unpivot_names": each(text), "groups": each(text),
			"column_name_alias": each(text), "include_nulls": flag,
			"pivots": each(fields(object{
				"pivot_expressions": expressions, "unpivot_names": each(text), "pivot_enum": unset,
				"entries": each(fields(object{"values": leftToDuckDB, "star_expr": optional(expression), "alias": text})),
			})),
		},
	})
}

func expressionShapes() map[string]object {
	common := object{"alias": text, "query_location": number, "query_location_length": number}
	comparison := slices.Collect(maps.Keys(comparisons))
	edge := oneOf(strings.Fields(`UNBOUNDED_PRECEDING UNBOUNDED_FOLLOWING CURRENT_ROW_ROWS CURRENT_ROW_RANGE CURRENT_ROW_GROUPS
		EXPR_PRECEDING_ROWS EXPR_PRECEDING_RANGE EXPR_PRECEDING_GROUPS EXPR_FOLLOWING_ROWS EXPR_FOLLOWING_RANGE EXPR_FOLLOWING_GROUPS`)...)
	return withCommon(common, map[string]object{
		"COLUMN_REF":           {"type": oneOf("COLUMN_REF"), "column_names": each(text)},
		"POSITIONAL_REFERENCE": {"type": oneOf("POSITIONAL_REFERENCE"), "index": number},
		"CONSTANT": {"type": oneOf("VALUE_CONSTANT"), "literal": fields(object{
			"kind": oneOf("NULL_LITERAL", "STRING", "INTEGER", "NUMERIC", "BOOLEAN", "HEX", "BIT"), "text": text,
		})},
		"COMPARISON":  {"type": oneOf(comparison...), "left": expression, "right": expression},
		"CONJUNCTION": {"type": oneOf("CONJUNCTION_AND", "CONJUNCTION_OR"), "children": expressions},
		"BETWEEN":     {"type": oneOf("COMPARE_BETWEEN"), "input": expression, "lower": expression, "upper": expression},
		"COLLATE":     {"type": oneOf("COLLATE"), "child": expression, "collation": text},
		"CAST":        {"type": oneOf("OPERATOR_CAST"), "child": expression, "try_cast": flag, "type_expr": expression},
		"TYPE":        {"type": oneOf("TYPE"), "type_name": text, "children": expressions, "qualified_name": qualifiedName, "schema": text, "catalog": text},
		"LAMBDA":      {"type": oneOf("LAMBDA"), "lhs": expression, "expr": expression, "syntax_type": oneOf("LAMBDA_KEYWORD", "SINGLE_ARROW")},
		"CASE": {
			"type": oneOf("CASE_EXPR"), "else_expr": expression,
			"case_checks": each(fields(object{"when_expr": expression, "then_expr": expression})),
		},
		"OPERATOR": {"children": expressions, "type": oneOf(strings.Fields(`OPERATOR_NOT OPERATOR_IS_NULL OPERATOR_IS_NOT_NULL
			OPERATOR_COALESCE OPERATOR_TRY OPERATOR_UNPACK COMPARE_IN COMPARE_NOT_IN ARRAY_CONSTRUCTOR ARRAY_EXTRACT ARRAY_SLICE
			STRUCT_EXTRACT GROUPING_FUNCTION`)...)},
		"SUBQUERY": {
			"type": oneOf("SUBQUERY"), "subquery": subquery, "child": optional(expression),
			"subquery_type": oneOf("SCALAR", "EXISTS", "ANY"), "comparison_type": oneOf(append(comparison, "INVALID")...),
		},
		"STAR": {
			"type": oneOf("STAR"), "relation_name": text, "columns": flag, "expr": optional(expression), "exclude_list": each(text),
			"replace_list": each(fields(object{"key": text, "value": expression})), "rename_list": leftToDuckDB, "qualified_exclude_list": leftToDuckDB,
		},
		"FUNCTION": {
			"type": oneOf("FUNCTION"), "function_name": text, "qualified_name": qualifiedName, "schema": text, "catalog": text,
			"arguments": arguments, "filter": optional(expression), "order_bys": modifier, "distinct": flag, "is_operator": flag,
			"export_state": unset, "is_legacy_function_call": unset,
		},
		"WINDOW": {
			"type": oneOf(strings.Fields(`WINDOW_AGGREGATE WINDOW_ROW_NUMBER WINDOW_RANK WINDOW_RANK_DENSE WINDOW_PERCENT_RANK WINDOW_CUME_DIST
				WINDOW_NTILE WINDOW_LAG WINDOW_LEAD WINDOW_FIRST_VALUE WINDOW_LAST_VALUE WINDOW_NTH_VALUE WINDOW_FILL`)...),
			"function_name": text, "qualified_name": qualifiedName, "schema": unset, "catalog": unset,
			"arguments": arguments, "arg_orders": orderTerms, "filter_expr": optional(expression), "distinct": flag,
			"ignore_nulls": flag, "has_ignore_nulls": flag, // the second only says that the default may have been spelled out
			"partitions": expressions, "orders": orderTerms, "offset_expr": unset, "default_expr": unset, "is_legacy_function_call": unset,
			"start": edge, "end": edge, "start_expr": optional(expression), "end_expr": optional(expression),
			"exclude_clause": oneOf(slices.Collect(maps.Keys(exclusions))...),
		},
	})
}

func withCommon(common object, variants map[string]object) map[string]object {
	for _, variant := range variants {
		maps.Copy(variant, common)
	}
	return variants
}

// variant checks an object whose shape is named by one of its fields.
func (c checker) variant(variants map[string]object, tag string, value any) string {
	n, _ := value.(map[string]any)
	name, _ := n[tag].(string)
	shape, known := variants[name]
	if !known {
		return fmt.Sprintf("the %s %q", tag, name)
	}
	return c.object(shape, n, tag)
}

// object checks the fields in a fixed order, since the first complaint becomes part of the plan.
func (c checker) object(shape object, n map[string]any, tag string) string {
	for _, field := range slices.Sorted(maps.Keys(n)) {
		check, known := shape[field]
		switch {
		case field == tag:
		case !known:
			return "the field " + field
		default:
			if unknown := check(c, n[field]); unknown == unexpected {
				return "this value of " + field
			} else if unknown != "" {
				return unknown
			}
		}
	}
	return ""
}

// unexpected is what a rule says of a value that it rejects. The object that holds it adds the field's name.
const unexpected = "an unexpected value"

func accept(ok bool) string {
	if ok {
		return ""
	}
	return unexpected
}

func fields(shape object) rule {
	return func(c checker, value any) string {
		if n, ok := value.(map[string]any); ok {
			return c.object(shape, n, "")
		}
		return unexpected
	}
}

func each(item rule) rule {
	return func(c checker, value any) string {
		list, ok := value.([]any)
		for _, v := range list {
			if unknown := item(c, v); unknown != "" {
				return unknown
			}
		}
		return accept(ok)
	}
}

func optional(present rule) rule {
	return func(c checker, value any) string {
		if value == nil {
			return ""
		}
		return present(c, value)
	}
}

func oneOf(values ...string) rule {
	return func(_ checker, value any) string {
		name, _ := value.(string)
		return accept(slices.Contains(values, name))
	}
}

func nestedQuery(c checker, value any) string {
	if !c.nested {
		return ""
	}
	return queryNode(c, value)
}

func text(_ checker, value any) string   { return accept(is[string](value)) }
func flag(_ checker, value any) string   { return accept(is[bool](value)) }
func number(_ checker, value any) string { return accept(is[json.Number](value)) }

func is[T any](value any) bool {
	_, ok := value.(T)
	return ok
}

// unset is the rule for a field that the binder does not read. It must have its default.
func unset(_ checker, value any) string {
	list, isList := value.([]any)
	return accept(isList && len(list) == 0 || value == nil || value == false || value == "")
}

// leftToDuckDB is the rule for a field that makes the binder give up whenever it is set, whatever it holds.
func leftToDuckDB(checker, any) string { return "" }
