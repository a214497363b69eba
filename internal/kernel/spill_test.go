package kernel

import (
	"flag"
	"fmt"
	"regexp"
	"testing"

	"braid/internal/piece"
)

var (
	spillRows   = flag.Int("spill.rows", 330000, "rows in the test of spilling")
	spillMemory = flag.Int64("spill.memory", 128, "its memory limit, in MiB")
)

func TestGroupLargerThanMemorySpills(t *testing.T) {
	r := newRig(t, Config{Memory: *spillMemory << 20})
	table := fmt.Sprintf("SELECT hash(range // 2 * 7) AS k, range AS v, repeat(hex(hash(range)), 26) AS tag FROM range(%d)", *spillRows)
	stage := r.rollup(table)
	stage.Sides[0].Map = "WITH input AS (" + table + ") " + stage.Sides[0].Map
	if size := number(r.rows("SELECT sum(strlen(tag)) FROM (%s)", stage.Sides[0].Map)[0][0]); int64(size) < duckMemory(*spillMemory<<20) {
		t.Fatalf("%d bytes fit in memory", size)
	}
	result := Result{}
	for _, op := range []Op{Map, Combine, Reduce} {
		result = r.run(Task{Op: op, Stage: stage, Inputs: paths(result), Publish: true})
		_, size := totals(result)
		status := r.read(fmt.Sprintf("/proc/%d/status", r.pool.idle[0].cmd.Process.Pid))
		t.Logf("op %d wrote %.0f MB; peak %s", op, size/1e6, regexp.MustCompile(`VmHWM:\s*(.*)`).FindSubmatch(status)[1])
	}
	equal(t, r.rows("SELECT count(*), sum(n), sum(total), sum(hash(k, tag)) FROM '%s'", paths(result)[0]),
		r.rows("SELECT count(*), sum(n), sum(total), sum(hash(k, tag)) FROM (%s)", stage.Sides[0].Map))
}

func TestRowsSortedInRunsStayInOrder(t *testing.T) {
	r := newRig(t, Config{Memory: 128 << 20})
	rows := fmt.Sprintf("SELECT if(range %% 3 = 0, 7, hash(range) %% 100000) AS k, range AS v FROM range(%d)", runBytes(r.pool.config.Memory)/12)
	part := paths(r.through(r.literal(rows, piece.KeyTerm{Expr: "k", Descending: true}), true))[0]
	equal(t, r.rows("SELECT count(*), sum(hash(k, v)), count_if(k > before) FROM (SELECT *, lag(k) OVER () AS before FROM '%s')", part),
		r.rows("SELECT count(*), sum(hash(k, v)), 0 FROM (%s)", rows))
}
