package sim

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/decide/lead"
	"braid/internal/decide/order"
	"braid/internal/decide/slicing"
	"braid/internal/lab/tier"
	"braid/internal/ledger/tabledb"
)

// These trials are those with slices, but the tables have copies too. Any job may read them, behind its filter and its broadcasts.
// They lie in any ranges at any sites, overlap, name their columns in two ways, and meet the same faults as slices.

var replayCopied = flag.Int64("copied-seed", -1, "play this one seed of TestCopies, and print all that happens")

func playCopied(seed uint64, trace io.Writer, tamper func(any)) *trial {
	w := newTrial(seed, trace)
	w.drawLimits(seed)
	w.tamper, w.offer, w.copies = tamper, w.offerCopies, true
	if seed%2 == 1 {
		w.wildRouter, w.luck = w.newWildRouter, time.Hour
	}
	w.play(w.chaos)
	return w
}

// coded turns a table's rows into those of a copy with these names, and back. So rows that are read by the wrong names are wrong.
func coded(rows []row, stored piece.Stored) []row {
	if stored == nil {
		return rows
	}
	rows = slices.Clone(rows)
	for i := range rows {
		if slices.Equal(stored, madeByDay) {
			rows[i].key >>= serialBits
		} else {
			rows[i].value ^= mix(uint64(stored[0][1]))
		}
	}
	return rows
}

func (w *trial) drawCopies(p *program) {
	for _, s := range p.steps {
		for _, from := range s.sides {
			if from.table == "" || w.chance(30) { // it may still find the copies that were made for another job
				continue
			}
			for _, units := range w.drawUnits(w.tables[from.table]) {
				w.harass(w.publishCopy(*s, from.table, units), w.tables[from.table], units)
			}
		}
	}
}

func (w *trial) publishCopy(s step, table string, units []*split) *slice {
	made := &slice{table: table}
	made.Attempt, made.Stored = piece.Owner(fmt.Sprint("slice", len(w.slices))), piece.Stored{pick(w.rng, []string{"c0", "c1"})}
	var rows []row
	for _, unit := range units {
		made.Units, rows = append(made.Units, unit.unit()), append(rows, coded(w.files[unit.Hash].rows, made.Stored)...)
	}
	slices.SortStableFunc(rows, func(a, b row) int { return cmp.Compare(a.key, b.key) })
	return w.storeSlice(made, rows, s)
}

// offerCopies mostly offers a side the copies, and else its own recipe. Either offer lists the slices of the other kind too.
// A shaky map tosses its coins by the splits that it reads, so it gets none.
func (w *trial) offerCopies(stage *piece.Stage, pins []tabledb.Pin) []job.Offer {
	s, offers := w.audit.steps[stage.ID], make([]job.Offer, len(stage.Sides))
	for side, from := range s.sides {
		recipe, has := s.recipe(side)
		if !has || w.chance(75) {
			recipe = slicing.Recipe{}
		}
		if from.table != "" && !s.shakyMap {
			offers[side] = w.offerFor(s, from.table, recipe, pins)
		}
	}
	return offers
}

func (w *trial) noteCopy(feed *order.Feed, read order.SliceRead) {
	w.reach("a copy was read")
	if len(feed.Stage.Sides[read.Side].Wholes) > 0 {
		w.reach("a copy was read behind a broadcast")
	}
	if w.audit.steps[feed.Stage.ID].drops > 0 {
		w.reach("a copy was read behind a filter")
	}
	if slices.ContainsFunc(feed.Slices, func(r order.SliceRead) bool { return r.Side == read.Side && !slices.Equal(r.Stored, read.Stored) }) {
		w.reach("one side read slices in two ways")
	}
}

func TestCopies(t *testing.T) {
	tier.Slow(t)
	if *replayCopied >= 0 {
		if violation := playCopied(uint64(*replayCopied), os.Stdout, func(any) {}).violation; violation != "" {
			t.Error(violation)
		}
		return
	}
	t.Parallel()
	unreached := []string{
		"a copy was read behind a broadcast", "a copy was read behind a filter", "one side read slices in two ways", "a slice's unit was replaced",
		"a new driver took up a feed with slices", "a stage went on from other copies of its slices", "a stage went on without a slice",
		"a site could not look up a slice", "a site lacked a slice's part", "which is not pinned", "twice",
	}
	for n := range *seeds / 8 {
		seed := *first + n + n%3*firstCramped
		w := playCopied(seed, nil, func(any) {})
		if w.violation != "" {
			t.Errorf("go test ./internal/sim -run 'TestCopies$' -copied-seed %d\n%s", seed, w.violation)
		}
		for what := range w.reached {
			unreached = slices.DeleteFunc(unreached, func(words string) bool { return strings.Contains(what, words) })
		}
	}
	if len(unreached) > 0 && *seeds >= 1000 {
		t.Errorf("no seed reached %q, so that was not tested", unreached)
	}
}

func TestPlantedBugsInReadingCopiesAreCaught(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	inMaps := func(change func(*lead.Task)) func(any) {
		return func(decision any) {
			d, ok := decision.(*lead.Decisions)
			for n := 0; ok && n < len(d.Directives); n++ {
				for i, task := range d.Directives[n].Start {
					if task.Stored != nil {
						change(&d.Directives[n].Start[i])
					}
				}
			}
		}
	}
	for name, tamper := range map[string]func(any){
		"a copy read as splits":         inMaps(func(task *lead.Task) { task.Stored = nil }),
		"a copy read by other names":    inMaps(func(task *lead.Task) { task.Stored = piece.Stored{"c0"} }),
		"a copy read without broadcast": inMaps(func(task *lead.Task) { task.Wholes = nil }),
		"partial results read as a copy": inOffers(func(_ *job.Offer, s *job.Published) {
			if s.Stored == nil {
				s.Stored = piece.Stored{"c0"}
			}
		}),
	} {
		t.Run(name, func(t *testing.T) {
			const patience = 1000
			for seed := range uint64(patience) {
				if strings.Contains(playCopied(seed, nil, tamper).violation, "single-site run") && playCopied(seed, nil, func(any) {}).violation == "" {
					return
				}
			}
			t.Errorf("%d seeds showed nothing", patience)
		})
	}
}
