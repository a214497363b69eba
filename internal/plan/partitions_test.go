package plan_test

import (
	"testing"

	"braid/internal/piece"
	"braid/internal/plan"
)

func TestAPartitionsInstantIsInUTCWhateverTheJobsZone(t *testing.T) {
	columns := []piece.Column{{Name: "ts", Type: "TIMESTAMP WITH TIME ZONE"}}
	const sql = "SELECT count(*) FROM t WHERE ts = TIMESTAMPTZ '2027-01-04 05:00:00+00'"
	made, err := plan.Make(t.Context(), pool, plan.Query{SQL: sql, Now: now, TimeZone: "America/New_York", Tables: []plan.Table{{Name: "t", Columns: columns}}})
	check(t, err)
	splits := []piece.Split{plan.PartitionAsSplit("ts=2027-01-04 00:00:00", columns), plan.PartitionAsSplit("ts=2027-01-04 05:00:00", columns)}
	kept, err := plan.Prune(t.Context(), pool, made.Stages[0].Sides[0].Scan, splits)
	if check(t, err); len(kept) != 1 || kept[0].Partition != splits[1].Partition {
		t.Errorf("the filter passes %v, want only the second", kept)
	}
}
