package kernel

// This file says which of DuckDB's optimizers are turned off for a query.

import (
	"strings"

	"braid/internal/base/piece"
	"braid/internal/base/sqltext"
	"braid/internal/kernel/duckbug"
)

// disabledOptimizers has DuckDB run a query's joins in the order written, unless the query
// asks otherwise. The planner has ordered them by the tables' counts of distinct
// values. A task's DuckDB has only counts of rows, so it takes every equality for a
// match on a unique key, and may begin with one that multiplies rows a thousandfold.
// It still chooses which side of each join to build, unless the query forbids that too.
// See journal/join-order.md. The optimizers that have bugs need the same setting.
func disabledOptimizers(query string) (optimizers []string) {
	if !strings.Contains(query, piece.ReorderJoins) {
		// Without join_order, join_elimination can drop a column that a later join reads, which is an internal error.
		optimizers = append(optimizers, "join_order", "join_elimination")
	}
	if strings.Contains(query, piece.KeepJoinSides) {
		optimizers = append(optimizers, "build_side_probe_side")
	}
	return append(optimizers, duckbug.Optimizers(query)...)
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
