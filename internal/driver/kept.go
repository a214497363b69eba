package driver

// This file keeps a job that has started again from losing rows that it had pinned, to a drop, a replacement or an expiry meanwhile.

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"braid/internal/ledger"
	"braid/internal/plan"
)

// keeping gives the tables to pin. One that has lost rows which the job may read stays as it was first pinned. If the job
// started again for that very table, no version has both those rows and the new ones, and the job is refused.
func (g *gate) keeping(ctx context.Context, latest []ledger.Table) ([]ledger.Table, error) {
	if len(g.record.Kept) == 0 {
		return latest, nil
	}
	kept, err := g.term.Ledger.Pinned(ctx, g.record.Kept...)
	if err != nil {
		return nil, err
	}
	first, tables := slices.Clone(latest), slices.Clone(latest)
	var asked []plan.PartitionQuestion
	for i, table := range latest {
		for _, old := range kept {
			if old.Name != table.Name || table.IsOutput() {
				continue
			}
			first[i] = old
			lost := table.Lost(old)
			for _, column := range slices.Sorted(maps.Keys(lost)) {
				asked = append(asked, plan.PartitionQuestion{Table: table.Name, Partitions: slices.Compact(slices.Sorted(slices.Values(lost[column]))), Column: column})
			}
		}
	}
	if len(asked) == 0 {
		return latest, nil
	}
	answers, err := plan.Partitions(ctx, g.term.Pool, Query(g.record.Spec, first), asked)
	for n, answer := range answers {
		read, name := passedByAny(answer), asked[n].Table
		if len(read) == 0 {
			continue
		}
		// What a partial job went without is known only of the latest version.
		if slices.Contains(g.record.Outdated, name) || g.record.AllowPartial {
			return nil, refusal{fmt.Errorf("it had to start again on newer input, but rows or a column of table %s that it had pinned have been dropped, replaced or "+
				"have expired meanwhile; to run it on the table as it is now, run `braid retry %s`", name, g.record.ID)}
		}
		for i := range tables {
			if tables[i].Name == name {
				tables[i] = first[i]
			}
		}
	}
	return tables, err
}

// attachedTables names those of a job's tables that a new listing may change.
func attachedTables(tables []ledger.Table) (names []string) {
	for _, table := range tables {
		if len(table.Attachments) > 0 {
			names = append(names, table.Name)
		}
	}
	return names
}
