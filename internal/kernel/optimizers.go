package kernel

// This file says which of DuckDB's optimizers are turned off for a query.

import (
	"regexp"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
)

// boundsOptimizer simplifies a query by the least and greatest values of its expressions. DuckDB 2.0.1 works those out wrongly for
// date_part, and so for extract, of a TIMESTAMP_NS: it takes nanoseconds for microseconds, and concludes that no row is of 2024.
// Upstream's fix is b637c0ab58d. A query's text does not show its expressions' types, so any call of date_part turns the optimizer off.
const boundsOptimizer = "statistics_propagation"

var callsDatePart = regexp.MustCompile(`(?i)date_?part"?\(`)

// disabledOptimizers has DuckDB run a query's joins in the order written, unless the query
// asks otherwise. The planner has ordered them by the tables' counts of distinct
// values. A task's DuckDB has only counts of rows, so it takes every equality for a
// match on a unique key, and may begin with one that multiplies rows a thousandfold.
// It still chooses which side of each join to build, unless the query forbids that too.
// See journal/join-order.md. It also obeys piece.KeepWindows and piece.Try, which need the same setting.
func disabledOptimizers(query string) (optimizers []string) {
	if !strings.Contains(query, piece.ReorderJoins) {
		// Without join_order, join_elimination can drop a column that a later join reads, which is an internal error.
		optimizers = append(optimizers, "join_order", "join_elimination")
	}
	if strings.Contains(query, piece.KeepJoinSides) {
		optimizers = append(optimizers, "build_side_probe_side")
	}
	if strings.Contains(query, piece.KeepWindows) {
		optimizers = append(optimizers, "top_n_window_elimination")
	}
	if strings.Contains(query, piece.Try) {
		optimizers = append(optimizers, "common_subexpressions")
	}
	if callsDatePart.MatchString(query) {
		optimizers = append(optimizers, boundsOptimizer)
	}
	return optimizers
}

func (e *engine) setOptimizers(query string) error {
	disabled := strings.Join(disabledOptimizers(query), ",")
	if disabled == e.disabled {
		return nil
	}
	setting := disabling(disabled)
	if err := e.db.Exec(setting); err != nil {
		return errorf(Crash, "%s %v", setting, err)
	}
	e.disabled = disabled
	return nil
}

func disabling(optimizers string) string {
	return "SET disabled_optimizers = " + sqltext.Quote(optimizers) + ";"
}
