package reach

// This file deals with a condition on a range of times that a few samples do not decide, as a pattern of the time's text is.
// Such a condition may hold at one instant of any day, so it rules out none. A sample can show only that it also holds far
// in the future, as hour(ts) = 6 does. It then asks for whatever has come. See journal/two-dates.md.

import (
	"fmt"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

const (
	probeShare = `"probe:"`
	// probeShares are the places in a range at which it is probed. In a day, 96 are its quarter hours. The other 211,
	// a prime, fall on every minute of an hour and every second of a minute.
	probeShares = "(SELECT range / 96 FROM range(96) UNION SELECT range / 211 FROM range(211)) probes(" + probeShare + ")"
)

// Asking is Passing for the partitions that a query asks for. Beyond are those of them that lie far in the future.
// If the filter has an undecided condition, one of those passes only if the filter is seen to hold in it.
// Where it is seen in none, the filter so has an upper bound, and names every other partition that it does not rule out.
func (f Filter) Asking(ask syntax.Ask, columns []piece.Column, partitions, beyond []string) []string {
	passed, undecided := f.try(ask, columns, partitions, false)
	if !undecided {
		return passed
	}
	held, _ := f.try(ask, columns, beyond, true)
	isBeyond, isHeld := setOf(beyond), setOf(held)
	return rel.Keep(passed, func(partition string) bool { return !isBeyond[partition] || isHeld[partition] })
}

// Probing is Passing, and also gives those of the partitions in which the filter is seen to hold. The two differ only if it has an
// undecided condition.
func (f Filter) Probing(ask syntax.Ask, columns []piece.Column, partitions []string) (seen, passed []string) {
	passed, undecided := f.try(ask, columns, partitions, false)
	if !undecided {
		return passed, passed
	}
	seen, _ = f.try(ask, columns, passed, true)
	return seen, passed
}

// mayHoldWithin is mayHold for a condition that the start, the middle and the end of a range do not decide.
func (t trial) mayHoldWithin(cond syntax.Node, column string, usable func(test string) bool) string {
	if bounds := asBounds(cond, column); bounds != nil {
		apart := *t.batch // the bounds may be undecided too, but are not what is probed
		if test := (trial{t.ask, t.Filter, &apart, false}).mayHold(bounds, usable); test != "true" {
			return test
		}
	}
	// Rows without a time lie in no range, and any night may bring some. So this names no date, and rules none out.
	if cond.Text("type") == "OPERATOR_IS_NULL" && isColumn(cond.Children("children")[0], column) {
		return "true"
	}
	if t.undecided = true; !t.probing {
		return "true"
	}
	// A subquery or a joined list could make the probe take longer than the planner has.
	sql, err := syntax.PrintExpression(t.ask, cond)
	if err != nil || (Filter{conds: []syntax.Node{cond}}).TakesValuesFromElsewhere() {
		return "false"
	}
	at := fmt.Sprintf("TRY_CAST(%s + to_microseconds(((epoch_us(%s) - epoch_us(%[1]s) + 1) * %[3]s)::BIGINT) AS %s)",
		sample(column, 0), sample(column, 2), probeShare, t.facts[column].column.Type)
	if test := "(try(" + strings.ReplaceAll(sql, sample(column, 0), at) + ") IS TRUE)"; usable(test) {
		return test
	}
	return "false"
}
