package site

// This file keeps values out of the errors that a site reports. A job's driver may be at any site, and writes
// the error into the ledger, which all sites have. The node's own log has the whole text.

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/plan"
	"braid/internal/source/lake"
)

// duckDBKinds are the beginnings of DuckDB's errors that are passed on. A program could begin its error with anything.
var duckDBKinds = []string{"Conversion", "Invalid Input", "Out of Range", "Out of Memory", "Binder", "Not implemented", "IO", "INTERNAL"}

// reportable is the text of an error in a stage's work, as it may leave the node.
func reportable(err error, stage *piece.Stage, node piece.Node) string {
	if errors.Is(err, kernel.ErrNoPrograms) {
		return fmt.Sprintf("%s: %v", node, err)
	}
	sawRows := kernel.ClassOf(err) != kernel.Other || errors.Is(err, lake.ErrDamaged) || errors.As(err, new(*plan.Refusal))
	if stage == nil || !stage.Reads.Restricts() || !sawRows {
		if kernel.IsFunctionError(err) {
			return fmt.Sprintf("at site %s, on node %s, %v", node.Site(), node, err)
		}
		short := withShortValues(err.Error(), stage)
		if short == err.Error() {
			return withUsersColumn(short, stage)
		}
		return fmt.Sprintf("%s (the whole value is in the log of node %s; a query with TRY(...) IS NULL finds such rows)", withUsersColumn(short, stage), node)
	}
	what := "a task failed"
	if kind, _, _ := strings.Cut(err.Error(), " Error: "); slices.Contains(duckDBKinds, kind) {
		what = kind + " Error"
	}
	return fmt.Sprintf("%s: its text may quote a row, and %v, so it is only in the log of node %s", what, stage.Reads, node)
}
