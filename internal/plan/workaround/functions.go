package workaround

// This file rewrites calls of aggregates, and of functions that compare values or texts.

import (
	"regexp"
	"slices"
	"strings"

	"braid/internal/plan/syntax"
)

// orderNullsByKey gives arg_min_nulls_last a key that is never NULL, and that sorts last where the user's is.
func (q *query) orderNullsByKey() error {
	return q.rewriteCalls(syntax.Set("arg_min_nulls_last arg_max_nulls_last"), []string{"arg", "val"}, func(call syntax.Node, args []syntax.Node) error {
		if len(args) != 2 { // the form that gives a list keeps its rows in a heap, and is right
			return nil
		}
		if functionOf(call) == "arg_min_nulls_last" {
			return args[1].Spell(q.ask, "row(#1 IS NULL, #1)", args[1])
		}
		return args[1].Spell(q.ask, "row(#1 IS NOT NULL, #1)", args[1])
	})
}

// aggregateLeast has least and greatest compare as the aggregates min and max do.
func (q *query) aggregateLeast() error {
	functions := syntax.Set("least greatest")
	if !q.tree.Any(syntax.MentionsCollation) && !q.mayCall(functions, "INTERVAL", "TIME WITH TIME ZONE") {
		return nil
	}
	return q.rewriteCalls(functions, nil, func(call syntax.Node, args []syntax.Node) error {
		form := map[string]string{"least": "list_min(#1)", "greatest": "list_max(#1)"}[functionOf(call)]
		return call.Spell(q.ask, form, recall(call, "list_value", args...))
	})
}

// pickBestByKey turns min(x, n) into arg_min(x, x, n), and likewise max.
func (q *query) pickBestByKey() error {
	functions := syntax.Set("min max")
	givesList := func(n syntax.Node) bool { return functions[functionOf(n)] && len(syntax.Arguments(n)) == 2 }
	if !q.tree.Any(givesList) || !q.mayCall(functions, "INTERVAL") {
		return nil
	}
	return q.rewriteCalls(functions, nil, func(call syntax.Node, args []syntax.Node) error {
		if givesList(call) {
			recall(call, "arg_"+functionOf(call), args[0], args[0].Clone(), args[1])
		}
		return nil
	})
}

// patchTwice gives json_merge_patch each patch twice. The second time it meets its own objects, and removes their nulls.
func (q *query) patchTwice() error {
	return q.rewriteCalls(syntax.Set("json_merge_patch"), nil, func(call syntax.Node, args []syntax.Node) error {
		if len(args) < 2 || q.isPivoted(call) { // which may name its aggregate only once
			return nil
		}
		twice := args[:1:1]
		for _, patch := range args[1:] {
			twice = append(twice, patch, patch.Clone())
		}
		recall(call, "json_merge_patch", twice...)
		return nil
	})
}

// clearMissingItems makes each NULL struct that list_select gives anew, with NULL in its fields.
func (q *query) clearMissingItems() error {
	functions := syntax.Set("list_select array_select")
	if !q.mayCall(functions, "STRUCT") {
		return nil
	}
	return q.rewrite(isCallOf(functions), func(call syntax.Node) error {
		return call.Spell(q.ask, "list_transform(#1, lambda braid_item: CASE WHEN braid_item IS NOT NULL THEN braid_item END)", call)
	})
}

// nameDiscreteQuantiles calls quantile by its other name, under which DuckDB heeds its ORDER BY.
func (q *query) nameDiscreteQuantiles() error {
	return q.rewriteCalls(syntax.Set("quantile"), []string{"x", "pos"}, func(call syntax.Node, args []syntax.Node) error {
		if len(call.Child("order_bys").List("orders")) == 1 {
			recall(call, "quantile_disc", args...)
		}
		return nil
	})
}

// hideRankOrders keeps DuckDB from seeing that a rank's own ORDER BY is that of its window, and from taking its shortcut for that.
func (q *query) hideRankOrders() error {
	isAffected := func(n syntax.Node) bool {
		return (functionOf(n) == "rank" || functionOf(n) == "percent_rank") && len(n.List("arg_orders")) > 0
	}
	return q.rewrite(isAffected, func(call syntax.Node) error {
		key := call.Children("arg_orders")[0].Child("expression")
		return key.Spell(q.ask, "least(#1)", key)
	})
}

// capQuantiles keeps approx_quantile from passing the greatest of its values.
func (q *query) capQuantiles() error {
	functions := syntax.Set("approx_quantile")
	if q.tree.Any(func(n syntax.Node) bool { return slices.ContainsFunc(n.Children("key_targets"), isCallOf(functions)) }) { // which takes only a bare call
		return refuseForm("approx_quantile in USING KEY", "use quantile_cont there")
	}
	return q.rewriteCalls(functions, []string{"x", "pos"}, func(call syntax.Node, args []syntax.Node) error {
		if len(args) != 2 || call.Flag("export_state") {
			return nil
		}
		form := "CASE WHEN #1 IS NOT NULL THEN least(#1, cast_to_type(#2, #1)) END"
		if slices.Contains(q.evaluate("typeof(#1) LIKE '%]'", args[1]), "true") {
			// The maximum is zipped in, since a step with an aggregate inside a lambda cannot be split.
			form = `CASE WHEN #1 IS NOT NULL THEN list_transform(list_zip(#1, list_resize([#2], len(#1), #2)),
				lambda braid_pair: least(braid_pair[1], cast_to_type(braid_pair[2], braid_pair[1]))) END`
		}
		finite := args[0].Clone() // the digest passes over NaN and the infinities
		if err := finite.Spell(q.ask, "CASE WHEN coalesce(isfinite(TRY_CAST(#1 AS DOUBLE)), true) THEN #1 END", finite); err != nil {
			return err
		}
		if q.isPivoted(call) {
			recall(call, "quantile_disc", finite, args[1])
			return nil
		}
		return call.Spell(q.ask, form, call, recall(call.Clone(), "max", finite))
	})
}

// collateAffixes uses starts_with, which obeys a collation.
func (q *query) collateAffixes() error {
	if !q.tree.Any(syntax.MentionsCollation) {
		return nil
	}
	return q.rewriteCalls(syntax.Set("prefix suffix ends_with"), []string{"string", "search_string"}, func(call syntax.Node, args []syntax.Node) error {
		if functionOf(call) == "prefix" {
			return call.Spell(q.ask, "starts_with(#1, #2)", args...)
		}
		return call.Spell(q.ask, `starts_with("right"(#1, length(#2)), #2)`, args...)
	})
}

// matchesNothing finds the parts of a pattern that may stand for the empty text, such as (?:) and (?i:).
var matchesNothing = regexp.MustCompile(`\(\?[a-zA-Z-]*:\|*\)`)

// keepPatterns begins such a pattern with an empty capture, which keeps DuckDB from turning it into a LIKE.
func (q *query) keepPatterns() error {
	isAffected := func(n syntax.Node) bool {
		return functionOf(n) == "regexp_matches" && n.Any(func(part syntax.Node) bool { return matchesNothing.MatchString(part.Text("text")) })
	}
	if !q.tree.Any(isAffected) {
		return nil
	}
	return q.rewriteCalls(syntax.Set("regexp_matches"), []string{"string", "regex", "options"}, func(call syntax.Node, args []syntax.Node) error {
		isLiteral := len(args) == 3 && strings.Contains(strings.Join(q.evaluate("#1", args[2]), ""), "l")
		if len(args) < 2 || isLiteral || !isAffected(call) {
			return nil
		}
		return args[1].Spell(q.ask, "'()' || #1", args[1])
	})
}

// lowerPatterns lowers a pattern of ILIKE in which the query writes a dotted capital I or a Kelvin sign.
func (q *query) lowerPatterns() error {
	operators := syntax.Set("~~* !~~*")
	hasLetter := func(n syntax.Node) bool { return strings.ContainsAny(n.Text("text"), "\u0130\u212a") }
	isAffected := func(n syntax.Node) bool {
		return operators[functionOf(n)] && len(n.List("arguments")) == 2 && n.Children("arguments")[1].Any(hasLetter) &&
			!isStar(n.Children("arguments")[0].Child("expression")) // * ILIKE picks columns, and takes only a literal
	}
	return q.rewrite(isAffected, func(call syntax.Node) error {
		pattern := call.Children("arguments")[1].Child("expression")
		return pattern.Spell(q.ask, "lower(#1)", pattern)
	})
}
