package service

import (
	"context"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/driver"
)

// lineageOf works out what a new job's output is computed from. The spec has its Tables, Inputs and Program.
func lineageOf(ctx context.Context, from *ledger.Ledger, spec ledger.Spec, query prepared) (*ledger.Lineage, error) {
	var columns map[string][]tabledb.SourceColumn
	if p := query.plan; p != nil && spec.Program == (core.Blob{}) {
		columns = driver.SourcesOf(p)
	}
	lineage, err := ledger.LineagesOf(from).Trace(ctx, spec, query.tables, columns)
	return &lineage, err
}

// traceQuery is lineageOf for a view or a macro, which has no rows of its own.
func traceQuery(ctx context.Context, from *ledger.Ledger, spec ledger.Spec) (*ledger.Lineage, error) {
	ctx, cancel := patiently(ctx)
	defer cancel()
	return lineageOf(ctx, from, spec, prepared{})
}
