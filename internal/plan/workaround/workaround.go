// Package workaround rewrites a query so that it meets none of the bugs that package duckbug lists, or else refuses it.
//
// It works on the syntax tree, after views, macros and writes have become one SELECT and before that is split.
// So one rewrite serves steps that are split, steps that are not, direct reads, and queries that read no table.
//
// A syntax tree has no types. A bug that needs a certain type is looked for in DuckDB's bound plan of the whole query, and
// all calls of the function are then rewritten, in a form that is right for any type. That also keeps an expression
// in the select list equal to its twin in GROUP BY.
package workaround

import (
	"maps"
	"reflect"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/kernel/duckbug"
	"braid/internal/plan/syntax"
)

// remedies has a function for each bug whose remedy is to rewrite or refuse.
var remedies = map[string]func(*query) error{
	"repeated-group-key":            (*query).mergeGroupKeys,
	"lambda-parameter-as-alias":     (*query).renameLambdaParameters,
	"distinct-unnested-struct":      (*query).listDistinctColumns,
	"position-after-unnest":         (*query).numberPositions,
	"count-of-null-rows":            (*query).markCountedRows,
	"subquery-cast-in-utc":          (*query).castSubqueriesInZone,
	"arg-min-nulls-last":            (*query).orderNullsByKey,
	"least-of-intervals":            (*query).aggregateLeast,
	"date-trunc-as-range":           (*query).hideTruncatedColumns,
	"date-diff-skipped-midnight":    (*query).countLocalDays,
	"strptime-keeps-offset":         (*query).parseFormatsApart,
	"approx-quantile-above-maximum": (*query).capQuantiles,
	"suffix-ignores-collation":      (*query).collateAffixes,
	"empty-group-as-anchor":         (*query).keepPatterns,
	"local-date-as-range":           (*query).hideLocalCasts,
	"bounds-of-time-of-day":         (*query).hideTimesOfDay,
	"cast-drops-pm":                 (*query).keepLastWords,
	"bounds-of-date-sub":            (*query).hideSubtractedTimes,
	"negative-interval-backwards":   (*query).addIntervalsInSteps,
	"best-n-of-intervals":           (*query).pickBestByKey,
	"quantile-ignores-descending":   (*query).nameDiscreteQuantiles,
	"rank-in-own-order":             (*query).hideRankOrders,
	"ilike-over-ascii":              (*query).lowerPatterns,
	"merge-patch-keeps-nulls":       (*query).patchTwice,
	"fields-of-missing-item":        (*query).clearMissingItems,
	"running-list-of-arrays":        (*query).refuseWindowsOfArrays,
	"sort-after-unnest":             (*query).refuseSortsAfterUnnest,

	"only-empty-grouping-sets": refusing(repeatsOnlyEmptySet, "grouping sets that are all empty", "leave out GROUP BY, and repeat the row with UNION ALL"),
	"lag-in-own-order":         refusing(skipsNullsInOwnOrder, "lag or lead with both IGNORE NULLS and an ORDER BY among its arguments", "move the ORDER BY into OVER (...)"),
	"limit-in-recursive-union": refusing(limitsRecursiveUnion, "a LIMIT over a UNION ALL in the recursive part of a WITH", "give that LIMIT an ORDER BY"),
	"columns-of-full-join":     refusing(picksColumnsOfFullJoin, "COLUMNS with a lambda or a list after FULL JOIN ... USING", "join in a subquery, and pick the columns in the query around it"),
}

// Apply changes a tree that DuckDB has accepted, and keeps the names and types of its columns.
// Ask must know the query's tables, though they may be empty, and stored has their columns. The zone is the one in which the query will run.
func Apply(ask syntax.Ask, tree syntax.Node, zone string, stored ...piece.Column) error {
	q := &query{ask: ask, tree: tree, stored: stored, zoned: !syntax.IsUTC(zone)}
	for _, bug := range duckbug.Known {
		if bug.Remedy == duckbug.Rewrite || bug.Remedy == duckbug.Refuse {
			if err := remedies[bug.Name](q); err != nil {
				return err
			}
		}
	}
	return nil
}

type query struct {
	ask    syntax.Ask
	tree   syntax.Node
	stored []piece.Column
	zoned  bool // it runs in another zone than UTC
}

// bound gives DuckDB's plan for the tree as it is now, or nil if DuckDB cannot bind it or cannot show the plan.
func (q *query) bound() syntax.Node {
	sql, err := syntax.Print(q.ask, q.tree)
	if err != nil {
		return nil
	}
	plan, err := syntax.BoundPlan(q.ask, sql)
	if err != nil || plan.Flag("error") {
		return nil
	}
	return plan
}

// mayCall reports whether the query calls one of some functions with an argument or a result that has one of some types, at any depth.
// The types are named as in a bound plan. Without such a plan, it errs towards yes.
func (q *query) mayCall(functions map[string]bool, types ...string) bool {
	if !q.tree.Any(isCallOf(functions)) {
		return false
	}
	takesConstant := func(n syntax.Node) bool {
		return functions[functionOf(n)] && slices.ContainsFunc(q.constantTypes(n), func(typ string) bool { return slices.Contains(types, typ) })
	}
	plan := q.bound()
	return plan == nil || q.tree.Any(takesConstant) || plan.Any(func(n syntax.Node) bool {
		return functions[boundFunctionOf(n)] &&
			slices.ContainsFunc(append(n.Children("arguments"), n.Child("return_type")), func(typ syntax.Node) bool { return syntax.CountTypes(typ, types...) > 0 })
	})
}

// constantTypes gives the type of each argument of a call that is a constant, and nothing for the others.
// A bound plan may not show those, since DuckDB computes some calls of constants while it binds them.
func (q *query) constantTypes(call syntax.Node) (types []string) {
	for _, argument := range syntax.Arguments(call) {
		typ := ""
		if e := argument.Child("expression"); !readsColumn(e) && e.Text("class") != "CONSTANT" {
			typ = strings.Join(q.evaluate("typeof(#1)", e), "")
		}
		types = append(types, typ)
	}
	return types
}

// A trial finds out by DuckDB's own binding which changes of a tree help, where that depends on names or types.
type trial struct {
	*query
	count func(plan syntax.Node) int // of the signs of a bug in one node of a bound plan
	left  int
}

func (q *query) newTrial(count func(syntax.Node) int) *trial {
	t := &trial{query: q, count: count}
	t.left = t.signs(q.bound())
	return t
}

func (t *trial) signs(plan syntax.Node) (sum int) {
	plan.Walk(func(n syntax.Node) bool {
		sum += t.count(n)
		return true
	})
	return sum
}

// try sets some fields of a node, and undoes that unless the query then has fewer signs of the bug.
func (t *trial) try(n, fields syntax.Node) (kept bool) {
	if t.left == 0 {
		return false
	}
	swap := func() {
		for field := range fields {
			n[field], fields[field] = fields[field], n[field]
		}
	}
	swap()
	if plan := t.bound(); plan != nil && t.signs(plan) < t.left {
		t.left = t.signs(plan)
		return true
	}
	swap()
	return false
}

func functionOf(n syntax.Node) string { return syntax.Fold(n.Text("function_name")) }

func boundFunctionOf(n syntax.Node) string {
	path := append([]string{""}, n.Child("qname").Texts("path")...)
	return path[len(path)-1]
}

func isCallOf(functions map[string]bool) func(syntax.Node) bool {
	return func(n syntax.Node) bool { return functions[functionOf(n)] }
}

// rewrite is syntax.Rewrite on the whole query.
func (q *query) rewrite(picks func(syntax.Node) bool, change func(syntax.Node) error) error {
	return syntax.Rewrite(q.ask, q.tree, picks, change)
}

// rewriteCalls changes each call of some functions. It gives the call's arguments in the order of the parameters,
// whose names matter only if the call uses them.
func (q *query) rewriteCalls(functions map[string]bool, parameters []string, change func(call syntax.Node, args []syntax.Node) error) error {
	return q.rewrite(isCallOf(functions), func(call syntax.Node) error {
		syntax.CallPlainly(call)
		arguments := call.Children("arguments")
		place := func(argument syntax.Node) int { return slices.Index(parameters, syntax.Fold(argument.Text("name"))) }
		slices.SortStableFunc(arguments, func(a, b syntax.Node) int { return place(a) - place(b) })
		for i, argument := range arguments {
			arguments[i] = argument.Child("expression")
		}
		return change(call, arguments)
	})
}

// recall makes a call one of another function with other arguments. It keeps any FILTER, DISTINCT and window.
func recall(call syntax.Node, function string, args ...syntax.Node) syntax.Node {
	arguments := make([]any, len(args))
	for i, arg := range args {
		arguments[i] = map[string]any{"name": "", "expression": map[string]any(arg)}
	}
	call["function_name"], call["arguments"] = function, arguments
	call["catalog"], call["schema"], call["qualified_name"] = "", "", map[string]any{"path": []any{function}}
	return call
}

// isPivoted reports whether an expression is part of a PIVOT's USING, which must call exactly one aggregate.
func (q *query) isPivoted(e syntax.Node) bool {
	return q.tree.Any(func(n syntax.Node) bool {
		return n.Text("type") == "PIVOT" && slices.ContainsFunc(n.Children("aggregates"), func(item syntax.Node) bool {
			return item.Any(func(part syntax.Node) bool { return reflect.DeepEqual(part, e) })
		})
	})
}

// isUnpivoted reports whether an expression is part of an UNPIVOT's ON, which must name its column exactly once.
func (q *query) isUnpivoted(e syntax.Node) bool {
	return q.tree.Any(func(n syntax.Node) bool {
		return n.Child("star_expr").Any(func(part syntax.Node) bool { return reflect.DeepEqual(part, e) })
	})
}

// spellIfBound puts an expression in the place of #1 in a form, unless the query then has no bound plan.
func (q *query) spellIfBound(e syntax.Node, form string) error {
	written := maps.Clone(e)
	err := e.Spell(q.ask, form, e)
	if err == nil && q.bound() == nil {
		clear(e)
		maps.Copy(e, written)
	}
	return err
}

// textOf gives the value of a string literal.
func textOf(e syntax.Node) (text string, isText bool) {
	return e.Child("literal").Text("text"), e.Child("literal").Text("kind") == "STRING"
}

// evaluate gives the values of some SQL, in which #1 stands for a constant expression. It gives none if that is not constant.
func (q *query) evaluate(sql string, constant syntax.Node) (values []string) {
	probe, err := syntax.Parse(q.ask, "SELECT 1")
	if err != nil || probe.Children("select_list")[0].Spell(q.ask, sql, constant) != nil {
		return nil
	}
	if sql, err = syntax.Print(q.ask, probe); err != nil {
		return nil
	}
	rows, _ := q.ask(sql) // a name that only the query knows is an error here
	for _, row := range rows {
		values = append(values, row[0])
	}
	return values
}

func refuse(reason string) error { return &syntax.Refusal{Reason: reason} }
