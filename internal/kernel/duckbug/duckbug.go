// Package duckbug lists the bugs of the embedded DuckDB that would give a wrong answer, and says how braid avoids each.
//
// The kernel turns optimizers off by this list, and package plan/workaround rewrites or refuses queries by it.
// TestKnownBugsOfDuckDB in package plan has queries for each bug, whose answers were worked out without DuckDB.
// It fails once a new DuckDB answers them rightly by itself, and the bug and its remedy should then be deleted.
package duckbug

import "regexp"

// A Remedy is a way to keep a bug from showing.
type Remedy int

const (
	// Disable turns off one of DuckDB's optimizers.
	Disable Remedy = iota
	// Rewrite has plan/workaround put the user's query in another form. A query that has no such form is refused.
	Rewrite
	// Refuse has plan/workaround refuse the query, and say how else to write it.
	Refuse
	// Avoid means that the SQL which braid itself writes stays clear of the bug.
	Avoid
)

// A Bug is one of DuckDB 2.0.1.
type Bug struct {
	Name string
	// Upstream has the commits of DuckDB that fix it or test the fix, if any are known.
	Upstream string
	Remedy   Remedy
	// Optimizer is the one to Disable. It is off for all SQL that When matches, or always if that is nil.
	Optimizer string
	When      *regexp.Regexp
}

// Known has every bug that braid avoids. Queries are rewritten in this order.
var Known = []Bug{
	// row_number() = 1 becomes arg_min_nulls_last, which is wrong as below, and which also turns -0.0 into 0.0.
	{Name: "first-row-by-aggregate", Upstream: "ed14bca899e", Optimizer: "top_n_window_elimination"},
	// LEFT JOIN ... WHERE x IS NULL becomes an anti join, which is wrong as in semi-join-on-ranges.
	{Name: "outer-join-as-anti-join", Upstream: "9bfc45a9d48", Optimizer: "outer_join_simplification"},
	// The bounds of date_part, and so of extract, take a TIMESTAMP_NS for microseconds, so that no row seems to be of 2024.
	{Name: "bounds-of-date-part", Upstream: "b637c0ab58d", Optimizer: "statistics_propagation", When: calls("date_?part")},

	// A semi or anti join on two inequalities and a further condition keeps the wrong rows, and turns NULLs into garbage.
	// See rel.JoinSpec.ByAllPairs, and workaround.SemiJoins for a step that is not split.
	{Name: "semi-join-on-ranges", Upstream: "896e9932939 9bfc45a9d48", Remedy: Avoid},
	// A semi or anti join that compares intervals, other than for equality, fails. It is avoided in the same way.
	{Name: "semi-join-on-intervals", Upstream: "739d6da4455", Remedy: Avoid},
	// The bounds of a VARIANT's field in a Parquet file forget values of another type. The kernel reads such a column whole.
	{Name: "bounds-of-variant-field", Upstream: "816bf8abe88", Remedy: Avoid},

	// A key of GROUP BY that is spelled in two ways counts as two keys.
	{Name: "repeated-group-key", Upstream: "b6cc6f52d6b", Remedy: Rewrite},
	// A lambda's parameter is taken for an alias of that name in GROUP BY.
	{Name: "lambda-parameter-as-alias", Remedy: Rewrite},
	// DISTINCT compares only as many columns as the select list has items, though an unnested struct gives several.
	{Name: "distinct-unnested-struct", Upstream: "1806fd54440", Remedy: Rewrite},
	// ORDER BY #2 counts items of the select list, and not columns.
	{Name: "position-after-unnest", Upstream: "969d33d9df5", Remedy: Rewrite},
	// After an outer join, count(t.*) leaves out a row of only NULLs, unless t is a stored table. To a task it never is.
	{Name: "count-of-null-rows", Remedy: Rewrite},
	// IN, ANY and ALL cast a subquery's dates and timestamps to TIMESTAMPTZ as if they were in UTC.
	{Name: "subquery-cast-in-utc", Upstream: "650d355eba1", Remedy: Rewrite},
	// When two partial results are merged, a row whose key is NULL can win.
	{Name: "arg-min-nulls-last", Upstream: "ed14bca899e", Remedy: Rewrite},
	// least and greatest compare an INTERVAL or a TIMETZ as it is stored, so that 48 hours are less than one day. They also ignore a collation.
	{Name: "least-of-intervals", Upstream: "f8b138be95a", Remedy: Rewrite},
	// A comparison of date_trunc with a constant becomes a wrong range, for hours of a DATE and where clocks change.
	{Name: "date-trunc-as-range", Upstream: "8363bc28a41 06468032a1d", Remedy: Rewrite},
	// A cast of text to TIMESTAMP takes a last word such as PM for the name of a zone, and drops it.
	{Name: "cast-drops-pm", Remedy: Rewrite},
	// A filter on the date of a TIMESTAMPTZ becomes a range of 24 hours, though the day on which clocks go back has 25.
	{Name: "local-date-as-range", Upstream: "f182471a789", Remedy: Rewrite},
	// A cast to TIMETZ or TIME_NS takes the times of day of the least and the greatest timestamp for its bounds.
	{Name: "bounds-of-time-of-day", Upstream: "80aee1d387d", Remedy: Rewrite},
	// date_sub is taken never to fall as its end rises, but it does at the end of a month.
	{Name: "bounds-of-date-sub", Upstream: "b6c0484a1d6 ff72fdbba11", Remedy: Rewrite},
	// If an interval has a negative part, its time is added to a TIMESTAMPTZ before its months and days.
	{Name: "negative-interval-backwards", Upstream: "7ae125e2c4e", Remedy: Rewrite},
	// date_diff is one short if it counts from a day, or a longer period, whose first midnight the clocks skipped.
	{Name: "date-diff-skipped-midnight", Upstream: "c3396da20f0", Remedy: Rewrite},
	// With a list of formats, a text without an offset gets that of an earlier row.
	{Name: "strptime-keeps-offset", Upstream: "3c1e71c80a0", Remedy: Rewrite},
	// The digest's maximum starts at zero, so a high quantile of negative values is above them all.
	{Name: "approx-quantile-above-maximum", Upstream: "e1a2fe38c14", Remedy: Rewrite},
	// prefix, suffix and ends_with ignore COLLATE.
	{Name: "suffix-ignores-collation", Upstream: "9db5b3dab15", Remedy: Rewrite},
	// A pattern that begins or ends with an empty group is taken to be anchored there.
	{Name: "empty-group-as-anchor", Upstream: "782fbe7b434", Remedy: Rewrite},
	// min(x, n) and max(x, n) compare intervals as least does.
	{Name: "best-n-of-intervals", Upstream: "e9565cfa0d8", Remedy: Rewrite},
	// quantile(x, 0.25 ORDER BY x DESC) counts from the least value.
	{Name: "quantile-ignores-descending", Upstream: "39f71b49731", Remedy: Rewrite},
	// rank(ORDER BY x) OVER (ORDER BY x ROWS ...) is wrong where the frame ends before the row.
	{Name: "rank-in-own-order", Upstream: "6ee90655a61", Remedy: Rewrite},
	// Over a column of only ASCII, ILIKE does not lower the two other letters whose lower case is ASCII.
	{Name: "ilike-over-ascii", Upstream: "061dc6e576e", Remedy: Rewrite},
	// Where json_merge_patch meets something else than an object, it copies the patch with its nulls, which are meant to remove keys.
	{Name: "merge-patch-keeps-nulls", Upstream: "52b59b7729e", Remedy: Rewrite},
	// Past a list's end, list_select gives a NULL struct whose fields are not NULL.
	{Name: "fields-of-missing-item", Remedy: Rewrite},

	// Over a running frame without an order, a list of arrays repeats the first.
	{Name: "running-list-of-arrays", Remedy: Refuse},
	// Beside an unnested struct, some terms of ORDER BY sort by another column.
	{Name: "sort-after-unnest", Upstream: "2ad59a44b6a eb56cfe3a80", Remedy: Refuse},
	// GROUPING SETS ((), ()) loses a row, or its DISTINCT aggregates.
	{Name: "only-empty-grouping-sets", Upstream: "f73b7955116 d103bc2db69", Remedy: Refuse},
	// lag(x ORDER BY y IGNORE NULLS) skips the wrong rows.
	{Name: "lag-in-own-order", Upstream: "ccbf1f45d43", Remedy: Refuse},
	// In a recursion, a LIMIT applies to each operand of a UNION ALL below it.
	{Name: "limit-in-recursive-union", Upstream: "27631ae488c", Remedy: Refuse},
	// COLUMNS(lambda ...) overlooks the key of a FULL JOIN ... USING.
	{Name: "columns-of-full-join", Upstream: "422942ddb83", Remedy: Refuse},
}

// calls matches a call of some functions. The text of a query does not show the types of their arguments.
func calls(names string) *regexp.Regexp { return regexp.MustCompile(`(?i)(` + names + `)"?\(`) }

// Optimizers lists those that must be off while a query runs.
func Optimizers(query string) []string {
	return optimizersOf(func(bug Bug) bool { return bug.When == nil || bug.When.MatchString(query) })
}

// AllOptimizers lists those that must be off for some query.
func AllOptimizers() []string { return optimizersOf(func(Bug) bool { return true }) }

func optimizersOf(applies func(Bug) bool) (optimizers []string) {
	for _, bug := range Known {
		if bug.Remedy == Disable && applies(bug) {
			optimizers = append(optimizers, bug.Optimizer)
		}
	}
	return optimizers
}
