package split

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
)

// picksByRank reports whether an aggregate is an exact quantile of a column, or a list of them.
func picksByRank(a *rel.Aggregate) bool {
	if a.Distinct || len(a.Order) > 0 || len(a.Args) == 0 || a.Args[0].Column == nil {
		return false
	}
	typ := a.Args[0].Column.Type
	return (rel.IsPlain(typ) || rel.IsFloat(typ)) && slices.Contains([]string{"median", "quantile", "quantile_cont", "quantile_disc"}, a.Function)
}

// fraction gives the place, from 0 to 1, of the value that an exact quantile picks, if it can be bracketed.
func fraction(a *rel.Aggregate) (float64, bool) {
	if !picksByRank(a) || a.Filter != nil {
		return 0, false
	}
	if a.Function == "median" {
		return 0.5, true
	}
	place, err := strconv.ParseFloat(a.Args[len(a.Args)-1].Value, 64)
	return place, err == nil && place >= 0
}

// bracketed lists the columns whose values the brackets of a Group's quantiles would hold.
func bracketed(n *rel.Node) []*rel.Column {
	columns := slices.Clone(n.Keys)
	for _, a := range n.Aggregates {
		if _, ok := fraction(a); ok {
			columns = append(columns, a.Args[0].Column)
		}
	}
	return columns
}

// The brackets. Each tile of a batch has a least value, a greatest and a count.
// Fewer than r values are less than the least of the tile at which the counts,
// added up in that order, reach r; likewise for the greatest. The margins cover
// every way of rounding a quantile's rank.
const (
	tileSQL = `SELECT %[1]smin(%[2]s) AS low, max(%[2]s) AS high, count(*) AS weight
FROM (SELECT %[1]s%[2]s, ntile(%[3]d) OVER (%[4]s ORDER BY %[2]s) AS tile FROM %[5]s WHERE %[2]s IS NOT NULL) GROUP BY %[1]stile`

	boundsSQL = `min(low) FILTER (WHERE by_low >= total * %[1]g - 2) AS low%[2]d,
min(high) FILTER (WHERE by_high >= least(total, total * %[1]g + 3)) AS high%[2]d`

	bracketSQL = `SELECT %[1]s%[2]s
FROM (SELECT *, sum(weight) OVER (%[3]s) AS total, sum(weight) OVER (%[3]s ORDER BY low) AS by_low,
sum(weight) OVER (%[3]s ORDER BY high) AS by_high FROM %[4]s) GROUP BY ALL`
)

var quantileBracketing = &rule.Rule{
	Name: "quantile-bracketing",
	Why: "An exact quantile of a large group would send all its values to one reducer. A first stage finds two values between " +
		"which the answer must lie. Values outside are moved onto those, which changes no rank between them, and equal " +
		"values travel as one with a count. Several quantiles of one column share that stage, and its values are sent once.",
	Before: `SELECT median(price) FROM orders`,
	After:  `SELECT median(least(greatest(price, 4800), 5200)) FROM orders -- once a first stage has found those bounds`,
}

// clamp fills the bundle of one column's quantiles. Large picks the rows of the keys that get brackets.
func (s *splitter) clamp(n *rel.Node, b bundle, f flow, large *rel.Expr) bundle {
	s.applied.Add(quantileBracketing)
	value, partition := b.aggregates[0].Args[0].Column, partitionBy(n.Keys)
	places := rel.Each(b.aggregates, func(a *rel.Aggregate) float64 { place, _ := fraction(a); return place })
	places = slices.Compact(slices.Sorted(slices.Values(places)))
	brackets := s.brackets(n.Keys, b.aggregates[0], places, f.where(large), partition)
	columns := slices.Concat(n.Keys, b.operands)
	f = f.needing(brackets.wholes).then(columns, func(rows string) string {
		return fmt.Sprintf("SELECT %s FROM %s r LEFT JOIN %s b ON %s", defining(columns, func(c *rel.Column) *rel.Expr {
			if c == value {
				return clamped(rel.Ref(c), len(places))
			}
			return rel.SQL("r." + c.Name)
		}), rows, brackets.rows, sameKeys(n.Keys))
	})
	weight := s.derive(&rel.Column{Name: "weight", Type: "BIGINT", Def: rel.Call("count_star")})
	b.flow, b.combine = s.aggregatePartially(f, columns, []rel.State{{Column: weight, Merge: rel.SQL("CAST(sum(weight) AS BIGINT)"), Fold: piece.Sum}})
	return b
}

// clamped leaves a value that lies within any of so many ascending brackets. It moves any other to the end of
// the bracket below it, or to the start of the first. That never reverses two values, so every rank within
// a bracket keeps its value. A key without brackets has NULL bounds, and keeps all its values.
func clamped(value *rel.Expr, brackets int) *rel.Expr {
	sql, args := "CASE WHEN ? < low0 THEN low0", []*rel.Expr{value}
	for i := 1; i < brackets; i++ {
		sql += fmt.Sprintf(" WHEN ? > high%[1]d AND ? < low%[2]d THEN high%[1]d", i-1, i)
		args = append(args, value, value)
	}
	return rel.SQL(sql+fmt.Sprintf(" WHEN ? > high%[1]d THEN high%[1]d ELSE ? END", brackets-1), append(args, value, value)...)
}

// brackets gives each key the columns low0, high0, low1 and so on, which enclose the values at these ascending places.
func (s *splitter) brackets(keys []*rel.Column, a *rel.Aggregate, places []float64, f flow, partition string) branch {
	value, prefix := a.Args[0].Column, ""
	for _, key := range keys {
		prefix += key.Name + ", "
	}
	pair := func(suffix string) []*rel.Column {
		return rel.Each([]string{"low", "high"}, func(end string) *rel.Column {
			return s.derive(&rel.Column{Name: end + suffix, Type: value.Type}, value)
		})
	}
	f = f.then(slices.Concat(keys, pair(""), []*rel.Column{s.derive(&rel.Column{Name: "weight", Type: "BIGINT"})}), func(rows string) string {
		return fmt.Sprintf(tileSQL, prefix, value, tiles, partition, rows)
	})
	f.size = f.size.AtMost(fewGroups * tiles * float64(s.sites))
	f = s.exchange(f, "find where the "+a.Function+" of "+value.Label+" lies", keys, combiner{})
	columns, bounds := slices.Clone(keys), []string(nil)
	for i, place := range places {
		columns, bounds = append(columns, pair(strconv.Itoa(i))...), append(bounds, fmt.Sprintf(boundsSQL, place, i))
	}
	f = f.then(columns, func(rows string) string {
		return fmt.Sprintf(bracketSQL, prefix, strings.Join(bounds, ",\n"), partition, rows)
	})
	f.size = f.size.AtMost(fewGroups)
	return s.collect(&f, "", nil, false).whole
}
