package driver

import (
	"context"
	"slices"
	"strings"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

// Narrow leaves out of the tables the loads that all of a plan's scans will skip. A job on tonight's rows is then
// planned from tonight's statistics, as on the first night, and not from the distinct values of ninety.
//
// This is for estimates only. Each site prunes its own loads, and a site that has none left is still asked.
// A load stays whole if any of its partitions does, because its statistics are of them all.
func Narrow(ctx context.Context, pool *kernel.Pool, stages []piece.Stage, tables []tabledb.Table) ([]tabledb.Table, error) {
	tables = slices.Clone(tables)
	for i, table := range tables {
		if table.IsOutput() { // its pin has only what the job reads
			continue
		}
		read := map[piece.Owner]bool{}
		for _, stage := range stages {
			for _, side := range stage.Sides {
				if side.Scan == nil || !strings.EqualFold(side.Scan.Table, table.Name) {
					continue
				}
				kept, err := tabledb.Skip(ctx, table.Loads, plan.NewPruner(pool, side.Scan))
				if err != nil {
					return nil, err
				}
				for _, load := range kept {
					read[load.ID] = true
				}
			}
		}
		if len(read) > 0 {
			tables[i].Loads = slices.DeleteFunc(slices.Clone(table.Loads), func(load tabledb.Load) bool { return !read[load.ID] })
		}
	}
	return tables, nil
}
