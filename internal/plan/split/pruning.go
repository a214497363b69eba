package split

import (
	"slices"
	"strconv"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/plan/rel"
	"braid/internal/plan/rule"
	"braid/internal/plan/syntax"
)

var splitPruning = &rule.Rule{
	Name: "split-pruning",
	Why: "Each split records the least and greatest value of its columns. If those show that none of its rows passes the " +
		"filter, it is not read. Floats are left out, because their statistics do not show NaN.",
	Before: `SELECT sum(price) FROM orders WHERE id < 100`,
	After:  `SELECT sum(price) FROM orders /* only splits with min(id) < 100 */ WHERE id < 100`,
}

// Keep writes piece.Scan.Keep for a scan's filter, and any more conditions.
func Keep(scan *rel.Node, more ...*rel.Expr) string {
	if slices.Contains(more, never) {
		return never.String()
	}
	if cond := mayHold(rel.And(slices.Concat(scan.Conds, more)...)); !cond.Equal(rel.True) {
		return cond.String()
	}
	return ""
}

// terms picks the conditions that statistics can show all of a split's rows to meet.
func terms(conds []*rel.Expr) (picked []piece.Term) {
	var lesser []piece.Term
	for _, cond := range conds {
		used := rel.Uses(cond)
		if len(used) == 0 || cond.Raises() || !rel.All(used, func(c *rel.Column) bool { return rel.IsPlain(c.Type) }) {
			continue
		}
		if isRange(cond) { // all rows meet it if the least and the greatest do
			always := rel.SQL("(? AND try(? AND ?))", bound("full", used[0]), at("min", cond), at("max", cond))
			picked = append(picked, piece.Term{SQL: cond.String(), Always: always.String()})
		} else if cond.Length() <= maxTermLength { // any condition can be tried on columns that have one value, as a partition's do
			single := rel.Each(used, func(c *rel.Column) *rel.Expr {
				return rel.And(bound("single", c), rel.Postfix(bound("min", c), rel.IsNotNull))
			})
			always := rel.SQL("(? AND try(? IS TRUE))", rel.And(single...), at("min", cond))
			lesser = append(lesser, piece.Term{SQL: cond.String(), Always: always.String(), Single: true})
		}
	}
	picked = append(picked, lesser...)
	return picked[:min(len(picked), maxTerms)]
}

// maxTermLength, in bytes of SQL, admits a list of ninety dates. A stage has each term twice more.
const maxTermLength = 3000

// isRange reports whether a condition admits one unbroken range of a column.
func isRange(cond *rel.Expr) bool {
	// A later TIMESTAMP never has an earlier date. A later instant may, where clocks go back over midnight.
	bare, timestamp := withoutDateCast(cond)
	return bare.Op != rel.InOp && overlaps(bare) != nil && (timestamp == nil || timestamp.Type == "TIMESTAMP")
}

// withoutDateCast has a condition read a timestamp column in place of its date, and gives that column.
func withoutDateCast(cond *rel.Expr) (bare *rel.Expr, timestamp *rel.Column) {
	return cond.Replace(func(e *rel.Expr) *rel.Expr {
		if c := e.DateOf(); c != nil {
			timestamp = c
			return rel.Ref(c)
		}
		return nil
	}), timestamp
}

// datesOverlap is overlaps for a condition on a column, or on the date of a timestamp column.
func datesOverlap(cond *rel.Expr) *rel.Expr {
	bare, c := withoutDateCast(cond)
	within := overlaps(bare)
	if within == nil || c == nil {
		return within
	}
	return within.Replace(func(e *rel.Expr) *rel.Expr {
		for statistic, outwards := range map[string]string{"min": "-", "max": "+"} {
			if date := rel.Cast(e, "DATE"); e.Equal(bound(statistic, c)) && c.Type == "TIMESTAMP" {
				return date
			} else if e.Equal(bound(statistic, c)) { // no clock has gone back by more than a day
				return rel.Infix(outwards, date, rel.SQL("1"))
			}
		}
		return nil
	})
}

// at tries a condition on a statistic of each of its columns.
func at(statistic string, cond *rel.Expr) *rel.Expr {
	return cond.Replace(func(e *rel.Expr) *rel.Expr {
		if e.Column != nil {
			return bound(statistic, e.Column)
		}
		return nil
	})
}

// Bound names a column's statistic in piece.Scan.Keep.
func Bound(statistic, column string) string {
	return sqltext.Name(statistic + ":" + syntax.Fold(column))
}

func bound(statistic string, c *rel.Column) *rel.Expr { return rel.Form("", Bound(statistic, c.Label)) }

// mayHold gives a condition on a split's statistics that is false only if no
// row of the split passes cond.
func mayHold(cond *rel.Expr) *rel.Expr {
	if cond.Op == rel.AndOp || cond.Op == rel.OrOp {
		parts := rel.Each(cond.Args, mayHold)
		known := rel.Keep(parts, func(part *rel.Expr) bool { return !part.Equal(rel.True) })
		if cond.Op == rel.AndOp {
			return rel.And(known...)
		}
		if len(known) == len(parts) {
			return rel.Or(known...)
		}
		return rel.True
	}
	used := rel.Uses(cond)
	// Statistics do not show NaN, which DuckDB sorts above all numbers.
	if len(used) == 0 || cond.Raises() || !rel.All(used, func(c *rel.Column) bool { return rel.IsPlain(c.Type) }) {
		return rel.True
	}
	within := datesOverlap(cond)
	if within != nil {
		within = rel.SQL("(? AND try(?))", bound("some", used[0]), within)
	}
	if _, timestamp := withoutDateCast(cond); within != nil && timestamp == nil {
		return within
	}
	// Any condition can be tried on columns that have one value, as a partition's do.
	single := rel.Each(used, func(c *rel.Column) *rel.Expr { return bound("single", c) })
	tried := rel.SQL("(NOT ? OR try(? IS TRUE))", rel.And(single...), at("min", cond))
	if within != nil {
		return rel.And(within, tried)
	}
	return tried
}

// overlaps compares a column's range with the constants that cond compares the
// column with. It gives nil if cond is anything else.
func overlaps(cond *rel.Expr) *rel.Expr {
	c, op, constant := cond.Comparison()
	constants := []*rel.Expr{constant}
	if cond.Op == rel.InOp || cond.Op == rel.Between {
		c, op, constants = cond.Args[0].Column, cond.Op, cond.Args[1:]
	}
	if c == nil || len(constants) > maxListed || !rel.All(constants, func(e *rel.Expr) bool { return keepsOrder(c, e) }) {
		return nil
	}
	low, high := bound("min", c), bound("max", c)
	// DuckDB compares all the operands of a BETWEEN or an IN in one type, which is also that of a list of them.
	// Beside now(), '2020-01-03 15:00+09' is an instant. Compared with a TIMESTAMP alone, it would lose its offset.
	if len(constants) > 1 && !rel.All(constants, (*rel.Expr).IsText) && !rel.All(constants, isSmallInteger) {
		typed := rel.SQL("["+rel.Holes(len(constants)+1, ", ")+"]", append([]*rel.Expr{low}, constants...)...)
		if op == rel.InOp {
			return rel.SQL("list_bool_or([? <= v AND ? >= v FOR v IN ?[2:]])", low, high, typed)
		}
		constants = []*rel.Expr{rel.SQL("?[2]", typed), rel.SQL("?[3]", typed)}
	}
	switch op {
	case "<", "<=":
		return rel.Infix(op, low, constant)
	case ">", ">=":
		return rel.Infix(op, high, constant)
	case rel.Between:
		return rel.And(rel.Infix(">=", high, constants[0]), rel.Infix("<=", low, constants[1]))
	case "=", rel.InOp:
		return rel.Or(rel.Each(constants, func(e *rel.Expr) *rel.Expr { return rel.SQL("(? <= ? AND ? >= ?)", low, e, high, e) })...)
	}
	return nil
}

// isSmallInteger reports whether e is a literal that changes no other operand's value by its type.
func isSmallInteger(e *rel.Expr) bool {
	_, err := strconv.ParseInt(e.Value, 10, 32)
	return e.Op == rel.Literal && !e.IsText() && err == nil
}

// keepsOrder reports whether comparing with a constant leaves the column's
// values in their order. Text that is compared with a number is cast to one.
func keepsOrder(c *rel.Column, constant *rel.Expr) bool {
	if c.Type == "VARCHAR" {
		return constant.IsText()
	}
	return constant.IsConstant()
}
