package ledger

// This file says where a table has changed since a job read it. See also removal.go.

import (
	"context"
	"slices"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

// PartitionsWrittenSince gives a stand-in for each partition of a SQL table that a statement has changed since the job read it.
// It says that any may have changed if the log no longer has all of those statements, as after a compaction.
func PartitionsWrittenSince(ctx context.Context, l *Ledger, j Job, table tabledb.JobID) (standIns []piece.Split, all bool, _ error) {
	now, err := SegmentsOf(l).Latest(ctx, table)
	version := j.versionRead(table)
	if err != nil || now == nil || now.log.Changed <= version {
		return nil, false, err
	}
	whole := slices.DeleteFunc(slices.Clone(now.log.commits), func(c commit) bool { return c.number <= version || c.Attempt == "" })
	before, _ := now.log.at(version)
	for _, name := range now.log.changedSince(version, before) {
		standIns = append(standIns, partitionStandIn(now.PartitionBy, name))
	}
	return standIns, len(standIns) == 0 || int64(len(whole)) < now.Version-version, nil
}
