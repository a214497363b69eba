package split

import (
	"fmt"
	"slices"
	"strconv"

	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

var quantileBySorting = &rule.Rule{
	Name: "quantile-by-sorting",
	Why: "DuckDB holds all of a key's values in memory to find an exact quantile, and fails if they do not fit. Its sort can " +
		"spill to disk. So the reducer numbers each key's values in order, and keeps only the one or two at the quantile's rank.",
	Before: `SELECT shelf, median(price) FILTER (item > 1) FROM orders GROUP BY shelf`,
	After: `SELECT shelf, median(price) FILTER (item > 1 AND nth IN ((n + 1) // 2, n // 2 + 1))
		FROM (SELECT *, row_number() OVER (PARTITION BY shelf, item > 1 ORDER BY price) AS nth,
		count(*) OVER (PARTITION BY shelf, item > 1) AS n FROM orders) GROUP BY shelf`,
}

// A sortedQuantile is an exact quantile that is computed from the ranks of its values.
type sortedQuantile struct {
	*rel.Aggregate
	fractions []*rel.Expr
	isList    bool
	value     *rel.Expr // NULL in the rows that do not count
	weighted  bool      // each row stands for as many as its column weight says
}

// bySorting fails for an aggregate that is not such a quantile. Filter, if not nil, picks the rows that count.
func bySorting(a *rel.Aggregate, filter *rel.Expr) (q sortedQuantile, ok bool) {
	if !picksByRank(a) {
		return q, false
	}
	q = sortedQuantile{Aggregate: a, value: a.Args[0], fractions: []*rel.Expr{rel.SQL("0.5")}}
	if filter != nil {
		q.value = rel.SQL("CASE WHEN ? THEN ? END", filter, q.value)
	}
	if a.Function == "median" {
		return q, true
	}
	given := a.Args[len(a.Args)-1]
	literals := []*rel.Expr{given}
	q.fractions = literals
	if q.isList = given.Op == "list_value"; q.isList {
		literals, q.fractions = given.Args, nil
		for i := range literals { // as an item, it has the type that the list gives it
			q.fractions = append(q.fractions, rel.SQL(fmt.Sprintf("(?)[%d]", i+1), given))
		}
	}
	typ := a.Args[0].Column.Type
	canInterpolate := rel.IsInteger(typ) || rel.IsDecimal(typ) || rel.IsFloat(typ)
	return q, len(literals) > 0 && (a.Function != "quantile_cont" || canInterpolate) && rel.All(literals, func(e *rel.Expr) bool {
		place, err := strconv.ParseFloat(e.Value, 64)
		return err == nil && place >= 0 && len(e.Value) <= maxFractionLength
	})
}

// mayNotFit reports whether an open flow could have more values of one key than a small slot can hold.
func (s *splitter) mayNotFit(f flow, guess rel.Size) bool {
	return f.draft != nil && (guess.Rows > maxHeldValues || slices.ContainsFunc(f.draft.sides, func(side side) bool {
		return s.seen[side.name()].Rows > slack*maxHeldValues
	}))
}

// groupedBySorting is grouped, but for these quantiles.
func (s *splitter) groupedBySorting(n *rel.Node, f flow, quantiles []sortedQuantile, value func(*rel.Aggregate) *rel.Expr) flow {
	if len(quantiles) == 0 {
		return grouped(n, f, value)
	}
	s.applied.Add(quantileBySorting)
	selected, picked, finished := "*", map[*rel.Aggregate]*rel.Expr{}, map[*rel.Column]*rel.Expr{}
	for _, q := range quantiles {
		selected += ", " + q.ranks(partitionBy(n.Keys))
		picked[q.Aggregate], finished[q.Out] = q.pick(), q.finish()
	}
	f = grouped(n, f.query(nil, selected, ""), func(a *rel.Aggregate) *rel.Expr {
		if picked[a] != nil {
			return picked[a]
		}
		return value(a)
	})
	return f.query(n.Out, defining(n.Out, func(c *rel.Column) *rel.Expr { return finished[c] }), "")
}

func partitionBy(keys []*rel.Column) string {
	if len(keys) == 0 {
		return ""
	}
	return "PARTITION BY " + rel.List(keys)
}

// ranks selects, for each row, how many values its key has, and how many of them it completes.
func (q sortedQuantile) ranks(partition string) string {
	form := "count(%[1]s) OVER (%[2]s) AS %[3]s_all, row_number() OVER (%[2]s ORDER BY %[1]s NULLS LAST) AS %[3]s_upto"
	if q.weighted {
		form = "CAST(sum(CASE WHEN %[1]s IS NOT NULL THEN weight END) OVER (%[2]s) AS BIGINT) AS %[3]s_all, " +
			"sum(weight) OVER (%[2]s ORDER BY %[1]s NULLS LAST ROWS UNBOUNDED PRECEDING) AS %[3]s_upto"
	}
	return fmt.Sprintf(form, q.value, partition, q.Out)
}

// pick aggregates a list with a struct for each fraction: the value at or below it, the one above
// if it lies between two, and how far between. The ranks are reckoned as DuckDB does, rounding included.
func (q sortedQuantile) pick() *rel.Expr {
	all, upto := rel.SQL(q.Out.Name+"_all"), rel.SQL(q.Out.Name+"_upto")
	at := func(rank *rel.Expr) *rel.Expr {
		if q.weighted {
			return rel.SQL("any_value(?) FILTER (WHERE ? >= ? AND ? - weight < ?)", q.value, upto, rank, upto, rank)
		}
		return rel.SQL("any_value(?) FILTER (WHERE ? = ?)", q.value, upto, rank)
	}
	return rel.Call("list_value", rel.Each(q.fractions, func(fraction *rel.Expr) *rel.Expr {
		if q.Function == "quantile" || q.Function == "quantile_disc" {
			return rel.SQL("{low: ?}", at(rel.SQL("greatest(1, ? - floor(? - ? * ?))", all, all, all, fraction)))
		}
		place := rel.SQL("((? - 1) * CAST(? AS DOUBLE))", all, fraction)
		return rel.SQL("{low: ?, high: ?, way: any_value(? - floor(?))}",
			at(rel.SQL("floor(?) + 1", place)), at(rel.SQL("nullif(ceil(?), floor(?)) + 1", place, place)), place, place)
	})...)
}

// DuckDB itself interpolates, since it rounds each type in its own way. Its quantiles take only constant
// fractions, but fill does the same arithmetic for finite numbers. For others the fraction makes no difference.
const interpolateSQL = `CASE WHEN %[1]s.high IS NULL OR NOT (isfinite(%[1]s.low) AND isfinite(%[1]s.high))
THEN list_aggregate([%[1]s.low, %[1]s.high], 'quantile_cont', 0.5)
ELSE (SELECT fill(known ORDER BY place) OVER () FROM (SELECT unnest([0, %[1]s.way, 1]) AS place,
unnest([%[2]s, NULL, %[3]s]) AS known) QUALIFY place > 0 AND place < 1) END`

// finish gives the quantile from what pick has left in its column.
func (q sortedQuantile) finish() *rel.Expr {
	var values []*rel.Expr
	for i := range q.fractions {
		pair := fmt.Sprintf("%s[%d]", q.Out, i+1)
		sql := pair + ".low"
		switch low, high := rel.SQL(pair+".low"), rel.SQL(pair+".high"); q.Function {
		case "median":
			sql = fmt.Sprintf("list_aggregate([%s, %s], 'median')", low, high)
		case "quantile_cont":
			if rel.IsInteger(q.Args[0].Column.Type) {
				low, high = rel.Cast(low, "DOUBLE"), rel.Cast(high, "DOUBLE")
			}
			sql = fmt.Sprintf(interpolateSQL, pair, low, high)
		}
		values = append(values, rel.Form("", sql))
	}
	if q.isList {
		values[0] = rel.SQL(fmt.Sprintf("CASE WHEN %s[1].low IS NOT NULL THEN ? END", q.Out), rel.Call("list_value", slices.Clone(values)...))
	}
	return rel.Cast(values[0], q.Out.Type)
}
