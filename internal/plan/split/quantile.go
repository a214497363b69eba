package split

import (
	"fmt"
	"slices"
	"strconv"

	"braid/internal/piece"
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

// The brackets. Each tile of a batch has a least value, a greatest and a count.
// Fewer than r values are less than the least of the tile at which the counts,
// added up in that order, reach r; likewise for the greatest. The margins cover
// every way of rounding a quantile's rank.
const (
	tileSQL = `SELECT %[1]smin(%[2]s) AS low, max(%[2]s) AS high, count(*) AS weight
FROM (SELECT %[1]s%[2]s, ntile(%[3]d) OVER (%[4]s ORDER BY %[2]s) AS tile FROM %[5]s WHERE %[2]s IS NOT NULL) GROUP BY %[1]stile`

	bracketSQL = `SELECT %[1]smin(low) FILTER (WHERE by_low >= total * %[2]g - 2) AS low,
min(high) FILTER (WHERE by_high >= least(total, total * %[2]g + 3)) AS high
FROM (SELECT *, sum(weight) OVER (%[3]s) AS total, sum(weight) OVER (%[3]s ORDER BY low) AS by_low,
sum(weight) OVER (%[3]s ORDER BY high) AS by_high FROM %[4]s) GROUP BY ALL`
)

var quantileBracketing = &rule.Rule{
	Name: "quantile-bracketing",
	Why: "An exact quantile of a large group would send all its values to one reducer. A first stage finds two values between " +
		"which the answer must lie. Values outside are moved onto those, which changes no rank between them, and equal " +
		"values travel as one with a count.",
	Before: `SELECT median(price) FROM orders`,
	After:  `SELECT median(least(greatest(price, 4800), 5200)) FROM orders -- once a first stage has found those bounds`,
}

// clamp fills the bundle of one quantile. Large picks the rows of the keys that get brackets.
func (s *splitter) clamp(n *rel.Node, b bundle, f flow, large *rel.Expr) bundle {
	s.applied.Add(quantileBracketing)
	value, partition := b.aggregates[0].Args[0].Column, partitionBy(n.Keys)
	brackets := s.brackets(n.Keys, b.aggregates[0], f.where(large), partition)
	columns := slices.Concat(n.Keys, b.operands)
	f = f.needing(brackets.wholes).then(columns, func(rows string) string {
		return fmt.Sprintf("SELECT %s FROM %s r LEFT JOIN %s b ON %s", defining(columns, func(c *rel.Column) *rel.Expr {
			if c == value {
				return rel.SQL("CASE WHEN ? < low THEN low WHEN ? > high THEN high ELSE ? END", rel.Ref(c), rel.Ref(c), rel.Ref(c))
			}
			return rel.SQL("r." + c.Name)
		}), rows, brackets.rows, sameKeys(n.Keys))
	})
	weight := &rel.Column{Name: "weight", Type: "BIGINT", Def: rel.Call("count_star")}
	b.flow, b.combine = s.aggregatePartially(f, columns, []rel.State{{Column: weight, Merge: rel.SQL("CAST(sum(weight) AS BIGINT)"), Fold: piece.Sum}})
	return b
}

func (s *splitter) brackets(keys []*rel.Column, a *rel.Aggregate, f flow, partition string) branch {
	value, prefix := a.Args[0].Column, ""
	for _, key := range keys {
		prefix += key.Name + ", "
	}
	place, _ := fraction(a)
	columns := slices.Concat(keys, []*rel.Column{{Name: "low", Type: value.Type}, {Name: "high", Type: value.Type}})
	f = f.then(append(slices.Clip(columns), &rel.Column{Name: "weight", Type: "BIGINT"}), func(rows string) string {
		return fmt.Sprintf(tileSQL, prefix, value, tiles, partition, rows)
	})
	f.size = f.size.AtMost(fewGroups * tiles * float64(s.sites))
	f = s.exchange(f, "find where the "+a.Function+" of "+value.Label+" lies", keys, combiner{})
	f = f.then(columns, func(rows string) string { return fmt.Sprintf(bracketSQL, prefix, place, partition, rows) })
	f.size = f.size.AtMost(fewGroups)
	return s.collect(&f, "", nil, false).whole
}
