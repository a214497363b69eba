package sim

import (
	"flag"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/lead"
	"braid/internal/lab/tier"
)

// In these trials nothing is put in place. Real jobs copy the tables while loads come, rows are replaced and the storm rages,
// and users' jobs read whatever has been published by then.

var replayDay = flag.Int64("day-seed", -1, "play this one seed of TestDays, and print all that happens")

// madeByDay names the columns of those copies. Each row's key ends in a number of its own, since toy rows with equal keys combine.
var madeByDay = piece.Stored{"made"}

const serialBits = 16

func playDay(seed uint64, trace io.Writer, tamper func(any)) *trial {
	w := newTrial(seed, trace)
	w.drawLimits(seed)
	w.tamper, w.offer, w.copies, w.serials = tamper, w.offerCopies, true, map[uint64]uint32{}
	w.play(w.chaos)
	return w
}

// drawDay lengthens the storm, so that users' jobs come after some copies.
func (w *trial) drawDay() {
	w.storm.until += 30 * time.Second
	day, shared := &tender{world: w.world}, new(piece.Homes)
	for _, name := range tableNames {
		t := w.tables[name]
		day.series = append(day.series, &series{name: "copy " + name, table: t, stored: madeByDay, homes: pick(w.rng, []*piece.Homes{shared, shared, {}}), planned: w.planCopy})
		for range w.rng.IntN(6) {
			w.after(w.between(0, w.storm.until), func() { w.changeTable(t) })
		}
	}
	day.tend(500*time.Millisecond, func() bool { return w.now > w.storm.until })
}

// changeTable has a site that is whole load a split, which may replace one.
func (w *trial) changeTable(t *table) {
	present := t.pinned(t.version, nil)
	if len(present) == 0 {
		return
	}
	old := pick(w.rng, present)
	if old.site.dark > 0 || slices.ContainsFunc(old.site.nodes, func(n *node) bool { return !n.inTouch() }) {
		return
	}
	if t.version++; w.chance(40) {
		old.until = t.version
	}
	w.drawSplit(t, old.site)
}

func (w *trial) planCopy(q *query) {
	copying := &step{sides: []side{{table: q.makes.table}}, serials: w.serials, rowBytes: pick(w.rng, []float64{500, 30e3, 200e3})}
	copying.partBytes = copying.rowBytes
	copying.program = &program{steps: []*step{copying}, rethink: -1, scale: 1000, only: q.makes.Units}
	w.programs[q] = copying.program
}

// copied gives a table's rows as a copy that is made by day has them.
func (s *step) copied(rows []row) (out []row) {
	for _, r := range rows {
		if _, known := s.serials[r.value]; !known {
			s.serials[r.value] = uint32(len(s.serials))
		}
		out = append(out, row{key: r.key<<serialBits | s.serials[r.value], value: r.value})
	}
	return out
}

func TestDays(t *testing.T) {
	tier.Slow(t)
	if *replayDay >= 0 {
		if violation := playDay(uint64(*replayDay), os.Stdout, func(any) {}).violation; violation != "" {
			t.Error(violation)
		}
		return
	}
	t.Parallel()
	unreached := []string{"a copy was made", "a copy was dropped while it was made", "a copy was read", "a job was taken over", "a stage went on without a slice"}
	for n := range *seeds / 16 {
		seed := *first + n + n%3*firstCramped
		w := playDay(seed, nil, func(any) {})
		if w.violation != "" {
			t.Errorf("go test ./internal/sim -run 'TestDays$' -day-seed %d\n%s", seed, w.violation)
		}
		unreached = slices.DeleteFunc(unreached, func(words string) bool { return w.reached[words] > 0 })
	}
	if len(unreached) > 0 && *seeds >= 1000 {
		t.Errorf("no seed reached %q, so that was not tested", unreached)
	}
}

func TestACopyThatScansOtherUnitsIsCaught(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	tamper := func(decision any) {
		d, ok := decision.(*lead.Decisions)
		for i := 0; ok && i < len(d.Resolve); i++ {
			feed := *d.Resolve[i].Feed
			feed.MakesSlice, d.Resolve[i].Feed = false, &feed
		}
	}
	const patience = 100
	for seed := range uint64(patience) {
		if violation := playDay(seed, nil, tamper).violation; strings.Contains(violation, "single-site run") {
			return
		}
	}
	t.Errorf("%d seeds showed nothing", patience)
}
