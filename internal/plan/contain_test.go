package plan_test

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"braid/internal/base/crash"
	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
	"braid/internal/plan"
)

// chain writes a text for each i from 1 to n. Its verbs are given i and i-1.
func chain(n int, format string) string {
	var text strings.Builder
	for i := 1; i <= n; i++ {
		fmt.Fprintf(&text, format, i, i-1)
	}
	return text.String()
}

// smallPool reaches its limit of memory soon, and that of CPU time as soon as it is told.
func smallPool(t *testing.T, cpu time.Duration) *kernel.Pool {
	p := kernel.NewPool(kernel.Config{Memory: 64 << 20, CallCPU: cpu, Dir: t.TempDir()})
	t.Cleanup(p.Close)
	return p
}

func overLogs(sql string) plan.Query {
	return plan.Query{SQL: sql, Now: now, Tables: []plan.Table{logs}}
}

func wantBreakdown(t *testing.T, err error, how string) {
	t.Helper()
	if !errors.As(err, new(*plan.Breakdown)) || !errors.As(err, new(*plan.Refusal)) || !strings.Contains(err.Error(), how) {
		t.Errorf("got %.300v, want a refusal because the planner %s", err, how)
	}
}

const (
	outOfCPU    = "used more than 1s of CPU time"
	outOfMemory = "ran out of memory"
	// These are constants that take hours, and 3.6 GB, to work out.
	endless = "levenshtein(repeat('a', 2000000), repeat('b', 2000000))"
	huge    = "length(repeat(repeat('x', 60000), 60000))"
)

func TestQueriesThatExhaustThePlannerAreRefused(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, sql := range map[string]string{
		"aliases that double": "SELECT hour AS a0" + chain(40, ", a%[2]d + a%[2]d AS a%[1]d") + " FROM logs",
		"macros that double":  "SELECT " + strings.Repeat("nullif(", 40) + "hour" + strings.Repeat(", 1)", 40) + " FROM logs",
		"900 joins":           "SELECT count(*) FROM logs t0" + chain(900, " JOIN logs t%d ON t%[1]d.hour = t%d.hour"),
		"32,768 groupings":    "SELECT count(*) FROM logs GROUP BY CUBE (hour" + chain(14, ", hour + %[1]d") + ")",
		"an endless constant": "FROM range(" + endless + ")",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			_, err := plan.Make(t.Context(), smallPool(t, time.Second), overLogs(sql))
			if wantBreakdown(t, err, "the planner"); err != nil && !strings.Contains(err.Error(), outOfMemory) { // whichever comes first
				wantBreakdown(t, err, outOfCPU)
			}
		})
	}
	p := smallPool(t, 0)
	_, err := plan.Make(t.Context(), p, overLogs("FROM range("+huge+")"))
	wantBreakdown(t, err, outOfMemory)
	_, err = plan.Make(t.Context(), p, overLogs("SELECT count(*) FROM logs"))
	check(t, err)
}

func TestDeepQueriesArePlannedOrRefusedByDuckDB(t *testing.T) {
	t.Parallel()
	for sql, refusal := range map[string]string{
		strings.Repeat("FROM (", 300) + "FROM logs" + strings.Repeat(")", 300):                                                       "",
		"WITH c0 AS (FROM logs)" + chain(40, ", c%d AS NOT MATERIALIZED (FROM c%d UNION ALL FROM c%[2]d)") + " SELECT hour FROM c40": "",
		"SELECT " + strings.Repeat("(", 100_000) + "hour" + strings.Repeat(")", 100_000) + " FROM logs":                              "depth limit",
		"SELECT count(*) FROM logs t0" + chain(2500, ", logs t%[1]d"):                                                                "depth limit",
	} {
		_, err := plan.Make(t.Context(), pool, overLogs(sql))
		if (err == nil) != (refusal == "") || err != nil && !strings.Contains(err.Error(), refusal) {
			t.Errorf("%.60s: got %.200v, want %q", sql, err, refusal)
		}
	}
}

// A filter is not evaluated when it is planned, but later: over partitions, and over splits.
func TestAFilterThatNeverEndsIsRefusedWhereItIsEvaluated(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	q, p := overLogs("SELECT count(*) FROM logs WHERE hour = "+endless), smallPool(t, time.Second)
	made, err := plan.Make(t.Context(), pool, q)
	check(t, err)
	_, err = plan.Partitions(t.Context(), p, q, []plan.PartitionQuestion{{Table: "logs", Partitions: []string{"hour=1"}, Naming: []string{"hour"}}})
	wantBreakdown(t, err, outOfCPU)
	_, err = plan.Prune(t.Context(), p, made.Stages[0].Sides[0].Scan, []piece.Split{{Rows: 1, Stats: []piece.Stats{{Column: "hour", Min: "1", Max: "2"}}}})
	wantBreakdown(t, err, outOfCPU)
}

func TestPruningManySplitsKeepsTheRightOnes(t *testing.T) {
	t.Parallel()
	made, err := plan.Make(t.Context(), pool, overLogs("SELECT count(*) FROM logs WHERE hour % 1000 = 999"))
	check(t, err)
	splits := make([]piece.Split, 10_000)
	for i := range splits {
		splits[i] = piece.Split{Rows: 1, Stats: []piece.Stats{{Column: "hour", Min: fmt.Sprint(i), Max: fmt.Sprint(i)}}}
	}
	kept, err := plan.Prune(t.Context(), pool, made.Stages[0].Sides[0].Scan, splits)
	check(t, err)
	if len(kept) != 10 || kept[9].Stats[0].Min != "9999" {
		t.Errorf("kept %d splits, want every thousandth", len(kept))
	}
}

func TestABugInThePlannerRefusesOnlyTheQueryThatMeetsIt(t *testing.T) {
	tier.Slow(t)
	dir := t.TempDir()
	t.Setenv(crash.DirEnv, dir)
	for _, c := range []struct {
		bug crash.Bug
		cpu time.Duration
		how string
	}{
		{crash.Panic, 0, "crashed (panic: a planted bug)"},
		{crash.StackOverflow, 0, "crashed (runtime: goroutine stack exceeds"},
		{crash.MemoryLeak, 0, outOfMemory},
		{crash.EndlessLoop, time.Second, outOfCPU},
	} {
		check(t, c.bug.Plant(dir, "plan.Make", "unlucky"))
		p := smallPool(t, c.cpu)
		_, err := plan.Make(t.Context(), p, overLogs("SELECT 1 AS unlucky"))
		wantBreakdown(t, err, c.how)
		_, err = plan.Make(t.Context(), p, overLogs("SELECT 1 AS lucky"))
		check(t, errors.Join(err, c.bug.Remove(dir, "plan.Make")))
	}
}
