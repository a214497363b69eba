package driver

import (
	"context"

	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

// SourcesOf gives, for each column of a plan's result, the columns of its tables that it is computed from.
func SourcesOf(p *plan.Plan) map[string][]tabledb.SourceColumn {
	columns := map[string][]tabledb.SourceColumn{}
	for i, c := range p.Columns {
		sources := columns[c.Name]
		for _, origin := range p.Lineage[i] {
			sources = append(sources, tabledb.SourceColumn(origin))
		}
		columns[c.Name] = sources
	}
	return columns
}

// traceAgain plans a job whose restricted input has changed while it waited, so that its unrestricted columns stay free. It gives nil for any other job.
func traceAgain(ctx context.Context, from *ledger.Ledger, pool *kernel.Pool, j ledger.Job, tables []tabledb.Table) (map[string][]tabledb.SourceColumn, error) {
	if j.Program != (core.Blob{}) || j.Does(ledger.Compact) {
		return nil, nil
	}
	if needed, err := ledger.LineagesOf(from).NeedsPlan(ctx, j, tables); !needed || err != nil {
		return nil, err
	}
	p, err := plan.Make(ctx, pool, Query(j.Spec, tables))
	if err != nil {
		return nil, err
	}
	return SourcesOf(p), nil
}
