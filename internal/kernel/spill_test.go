package kernel

import (
	"bytes"
	"flag"
	"fmt"
	"regexp"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/lane"
	"braid/internal/lab/tier"
)

var (
	spillRows   = flag.Int("spill.rows", 330000, "rows in the test of spilling")
	spillMemory = flag.Int64("spill.memory", 128, "its memory limit, in MiB")
)

func TestGroupLargerThanMemorySpills(t *testing.T) {
	tier.Slow(t)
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

func TestASorterTakesOnlyMemoryThatItsSlotHasToSpare(t *testing.T) {
	r := newRig(t, Config{})
	const rows = "SELECT hash(range) AS k, repeat('x', 1000) AS text FROM range(40000)"
	side := &r.literal(rows, piece.KeyTerm{Expr: "k"}).Sides[0]
	f, err := r.engine().formOf(side)
	check(t, err)
	lane.FreeSpare()
	full := privateMemory() / 2
	for _, slot := range []int64{full, 1 << 40} {
		s := r.engine().newSorter(&Task{Dir: r.folder()}, f)
		s.slot = slot
		check(t, (&scope{engine: r.engine()}).streamKeyed(side, f, rows, s.add))
		if spills := len(s.spilled); slot == full && spills < 3 || slot > full && full > 0 && spills > 0 {
			t.Errorf("with a slot of %d bytes, 40 MB were spilled in %d runs", slot, spills)
		}
		var last []byte
		count := 0
		check(t, s.finish(func(sorted lane.Sorted) error {
			for i := range sorted.Order {
				if bytes.Compare(last, sorted.Key(i)) < 0 {
					last, count = append(last[:0], sorted.Key(i)...), count+1
				}
			}
			return nil
		}))
		s.close()
		equal(t, count, 40000)
	}
}

// A window has its rows at full width and on Go's heap, so it must stay a small share of what the sorter holds.
func TestAHotKeyIsMergedInSmallWindowsAndKeepsItsOrder(t *testing.T) {
	r := newRig(t, Config{})
	const count, rows = 200000, "SELECT if(range % 8 > 0, 500, hash(range) % 1000)::BIGINT AS k, range AS v FROM range(200000)"
	side := &r.literal(rows, piece.KeyTerm{Expr: "k"}).Sides[0]
	f, err := r.engine().formOf(side)
	check(t, err)
	s := r.engine().newSorter(&Task{Dir: r.folder()}, f)
	defer s.close()
	check(t, (&scope{engine: r.engine()}).streamKeyed(side, f, rows, s.add))
	last, rising, largest := int64(-1), 0, 0
	check(t, s.finish(func(sorted lane.Sorted) error {
		largest = max(largest, sorted.Block.Rows)
		for _, row := range sorted.Order {
			if place := sorted.Block.Lanes[1].Ints[row]*count + sorted.Block.Lanes[3].Ints[row]; place > last {
				last, rising = place, rising+1
			}
		}
		return nil
	}))
	if rising != count || largest > 3*windowRows {
		t.Errorf("%d rows were in order, and the largest window had %d", rising, largest)
	}
}
