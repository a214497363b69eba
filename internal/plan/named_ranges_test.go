package plan_test

import (
	"slices"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/plan"
)

func TestARangeOfACounterNamesEachOfItsNumbers(t *testing.T) {
	for _, c := range []struct{ begun, filter, want string }{
		{"v=1", "v BETWEEN 1 AND 4", "v=1 v=2 v=3 v=4"},
		{"v=1 v=2", "v > 1 AND v < 5", "v=2 v=3 v=4"},
		{"v=1 v=2", "v IN (2, 5)", "v=2 v=5"},
		{"v=10 v=20", "v BETWEEN 10 AND 20", "v=10 v=20"},
		{"v=20270130 v=20270131", "v BETWEEN 20270131 AND 20270202", "v=20270131"}, // the calendar names the other dates
	} {
		tables := []plan.Table{{Name: "n", Columns: []piece.Column{{Name: "v", Type: "BIGINT"}}}}
		asked := plan.PartitionQuestion{Table: "n", Partitions: strings.Fields(c.begun), Naming: []string{"v"}}
		answers, err := plan.Partitions(t.Context(), pool, plan.Query{SQL: "FROM n WHERE " + c.filter, Now: now, Tables: tables}, []plan.PartitionQuestion{asked})
		check(t, err)
		if got := strings.Join(slices.Compact(slices.Sorted(slices.Values(slices.Concat(answers[0]...)))), " "); got != c.want {
			t.Errorf("with %s begun, %s needs the seals of %q, want %q", c.begun, c.filter, got, c.want)
		}
	}
}
