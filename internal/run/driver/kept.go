package driver

// This file keeps a job that has started again after it was reported as running from losing rows that it had pinned, to a drop, a replacement or an expiry meanwhile.

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/plan"
)

// keeping gives the tables to judge and to pin. One that has been dropped, or has lost rows which the job may read, stays as it was pinned.
// The job fails if that version is outdated too. So does one that may be partial, since nothing records what the version lacked.
func (g *gate) keeping(ctx context.Context, latest []tabledb.Table) ([]tabledb.Table, error) {
	if len(g.record.Kept) == 0 {
		return latest, nil
	}
	kept, err := g.term.Ledger.KeptBy(ctx, g.record)
	if err != nil {
		return nil, err
	}
	first, tables := slices.Clone(latest), slices.Clone(latest)
	for i, table := range latest {
		if k := slices.IndexFunc(kept, func(old tabledb.Table) bool { return strings.EqualFold(old.Name, table.Name) }); k >= 0 && !table.IsOutput() {
			first[i] = kept[k]
		}
	}
	for i, table := range latest {
		if table.IsOutput() {
			continue
		}
		if table.Version != 0 && ledger.OlderThan(table, g.record) {
			return nil, core.ErrChanged // it might lack rows only because it is older than the pin
		}
		if lacks, err := g.readsAny(ctx, first, first[i].Name, lostSince(first[i], table)); err != nil {
			return nil, err
		} else if !lacks && len(table.Columns) > 0 {
			continue
		}
		if tables[i] = first[i]; g.record.AllowPartial || slices.Contains(g.record.Outdated, first[i].Name) {
			return nil, refusal{fmt.Errorf("it had to start again on newer input, but rows or a column of table %s that it had pinned have been dropped, replaced or "+
				"have expired meanwhile, and cannot be read together with that input; to run it on the table as it is now, run `braid retry %s`", first[i].Name, g.record.ID)}
		}
	}
	return tables, nil
}

// lostSince is Table.Lost, which also counts the rows that the earlier pin may have had only in a tail.
func lostSince(pinned, latest tabledb.Table) map[string][]string {
	lost := latest.Lost(pinned)
	if len(pinned.Grants.Sites()) > 0 {
		removed, all := tabledb.RemovedAfter(latest, pinned.Version).Partitions()
		if all {
			removed = []string{""}
		}
		lost[""] = append(lost[""], removed...)
	}
	return lost
}

// readsAny reports whether the job may read any of a table's partitions. They are listed by column, or under "" for any column.
func (g *gate) readsAny(ctx context.Context, tables []tabledb.Table, table string, partitions map[string][]string) (bool, error) {
	var asked []plan.PartitionQuestion
	for column, names := range partitions {
		if len(names) > 0 {
			asked = append(asked, plan.PartitionQuestion{Table: table, Partitions: slices.Compact(slices.Sorted(slices.Values(names))), Column: column})
		}
	}
	if len(asked) == 0 {
		return false, nil
	}
	answers, err := plan.Partitions(ctx, g.term.Pool, Query(g.record.Spec, tables), asked)
	return slices.ContainsFunc(answers, func(answer plan.PartitionAnswer) bool { return len(passedByAny(answer)) > 0 }), err
}

// attachedTables names those of a job's tables that a new listing may change.
func attachedTables(tables []tabledb.Table) (names []string) {
	for _, table := range tables {
		if len(table.Attachments) > 0 {
			names = append(names, table.Name)
		}
	}
	return names
}
