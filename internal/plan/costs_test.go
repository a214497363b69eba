package plan_test

import (
	"errors"
	"os"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/kernel/lane"
)

// A cost is bytes between sites, and processor time.
type cost struct {
	bytes int64
	cpu   time.Duration
}

// logCost gives the link rate, for each busy core, below which a saving takes
// less time to compute than its bytes would take to send.
func logCost(t *testing.T, without, with cost) {
	saved, spent := float64(without.bytes-with.bytes), (with.cpu - without.cpu).Seconds()
	const row = "%s: %.2f MB and %.1f s without, %.2f MB and %.1f s with; "
	figures := []any{t.Name(), float64(without.bytes) / 1e6, without.cpu.Seconds(), float64(with.bytes) / 1e6, with.cpu.Seconds()}
	switch {
	case saved <= 0:
		t.Errorf(row+"it saves nothing", figures...)
	case spent <= 0:
		t.Logf(row+"pays at any rate", figures...)
	default:
		t.Logf(row+"pays below %.0f Mbps a core", append(figures, 8*saved/spent/1e6)...)
	}
}

// TestCosts weighs each saving's bytes against its processor time, over the
// tables of the benchmark's night.
func TestCosts(t *testing.T) {
	w := scenarioWorld(t)
	steady := func(t *testing.T, forgo ...piece.Saving) *run {
		r := w.newRun(t, 1, *times)
		r.steady, r.forgo = true, forgo
		return r
	}
	measure := func(t *testing.T, r *run, sql string) cost {
		check(t, r.play(sql, func([]string) error { return nil }))
		return cost{r.sent, r.cpu}
	}
	const spend = "SELECT customer, sum(price) AS spent, count(*) AS n FROM shipments GROUP BY customer"
	for _, c := range []struct {
		name, sql string
		forgo     []piece.Saving // the saving, and then rivals that neither run may use
	}{
		{"copy", "SELECT corridor, service, sum(grams * km) FROM shipments JOIN routes USING (route) GROUP BY ALL", []piece.Saving{piece.Copies}},
		{"sieve", "SELECT shipment, card, count(*), max(scanned_at), max(label) FROM payments JOIN scans USING (shipment) WHERE disputed GROUP BY ALL",
			[]piece.Saving{piece.Sieves, piece.Copies}},
		{"early sum", `SELECT service, sum(delta), max(moved_at) FROM stock
			JOIN (SELECT customer % 400000 AS sku, min(service) AS service FROM shipments GROUP BY 1) USING (sku) GROUP BY service`,
			[]piece.Saving{piece.EarlySums, piece.Copies}},
		{"late columns", "SELECT shipment, card, amount, price FROM payments JOIN shipments USING (shipment) WHERE amount <> price", []piece.Saving{piece.LateColumns}},
		{"key order", "SELECT sku, depot, sum(delta), max(moved_at) FROM stock GROUP BY ALL", []piece.Saving{piece.KeyOrder}},
		{"top-k bar", spend + " ORDER BY spent DESC, customer LIMIT 1000", []piece.Saving{piece.Bars}},
		{"HAVING bar", spend + " HAVING n >= 1000", []piece.Saving{piece.Bars}},
	} {
		t.Run(c.name, func(t *testing.T) {
			t.Parallel()
			logCost(t, measure(t, steady(t, c.forgo...), c.sql), measure(t, steady(t, c.forgo[1:]...), c.sql))
		})
	}
	for name, sql := range map[string]string{
		"noise": "SELECT sensor, count(*), sum(grams), min(read_at), max(celsius), max(frame) FROM readings GROUP BY sensor",
		"text":  "SELECT shipment, count(*), max(scanned_at), bool_or(status = 'damaged') FROM scans GROUP BY shipment",
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			var quick, tight, plain, packed cost
			r := steady(t)
			r.reduced = func(stage *piece.Stage, pieces []string, part string) {
				for _, path := range pieces[1:] {
					quick.recode(r, path, lane.Quick)
					tight.recode(r, path, lane.Tight)
				}
				base := pieces[1:min(2, len(pieces))]
				pack := r.do(kernel.Task{Op: kernel.Pack, Stage: stage, Inputs: append([]string{part}, base...)})
				unpack := r.do(kernel.Task{Op: kernel.Unpack, Stage: stage, Inputs: append([]string{pack.Outputs[0].Path}, base...)})
				plain.bytes += sizeOf(part)
				packed = cost{packed.bytes + sizeOf(pack.Outputs[0].Path), packed.cpu + pack.CPU + unpack.CPU}
			}
			measure(t, r, sql)
			t.Run("coding", func(t *testing.T) { logCost(t, quick, tight) })
			t.Run("packed copy", func(t *testing.T) { logCost(t, plain, packed) })
		})
	}
}

// recode adds what it costs to write a piece in some coding, and to read it again.
func (c *cost) recode(r *run, path string, coding lane.Coding) {
	runtime.LockOSThread()
	defer runtime.UnlockOSThread()
	for _, extent := range must(lane.Open(path)).Blocks {
		block, file := must(new(lane.Reader).Read(extent)), lane.NewWriter(r.dir+"/recoded", nil)
		before := threadTime()
		must(0, errors.Join(file.Write(0, block, coding), file.Close()))
		must(new(lane.Reader).Read(must(lane.Open(file.Path)).Blocks[0]))
		*c = cost{c.bytes + sizeOf(file.Path), c.cpu + threadTime() - before}
		must(0, os.Remove(file.Path))
	}
}

func threadTime() time.Duration {
	var now unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &now))
	return time.Duration(now.Nano())
}
