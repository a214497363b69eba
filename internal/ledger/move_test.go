package ledger_test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// expectAll opens a load at site b for each that site a has.
func (f fixture) expectAll() (handovers []ledger.Handover) {
	moves := ok(f.MovesFrom(f.ctx, "a"))
	for i, to := range ok(tabledb.BeginMoves(f.ctx, &f.at("b").TableDB, "t", "b/0", len(moves))) {
		handovers = append(handovers, ledger.Handover{From: moves[i].Load, To: to})
	}
	return handovers
}

func TestManyMovesShareAWriteAndEveryVersionHasEachRowOnce(t *testing.T) {
	tier.Slow(t)
	const loads = 200
	f := setUp(t)
	for i := range loads {
		f.load("t", "a", file{fmt.Sprint(i), "day=1"})
	}
	job, reader, writes := f.submit("long", "", "t"), f.near(), 0
	pinned, _ := f.splitsRead(job)
	f.kv.overtake.Store(new(func() {
		writes++
		f.same(reader.rows("t"), loads)
	}))
	f.loseNextAnswer(func() {})
	handovers := f.expectAll()
	f.same([]int{writes, len(ok(f.OpenLoads(f.ctx)))}, []int{1, loads})
	f.loseNextAnswer(func() {})
	f.is(errors.Join(f.at("b").CommitMoves(f.ctx, handovers)...), nil)
	if commits := writes - 1; commits < 2 || commits > 4 {
		t.Errorf("%d moves, which are too large for one write, were committed in %d", loads, commits)
	}
	f.kv.overtake.Store(nil)
	ok(f.Tidy(f.ctx))
	f.same([]any{f.rows("t"), ok(f.MovesFrom(f.ctx, "a")), ok(f.OpenLoads(f.ctx))}, fmt.Sprintf("[%d [] []]", loads))
	read, _ := f.splitsRead(f.followMoves(job))
	f.same(read, pinned)
}

func TestAMoveThatIsRefusedLeavesTheRestOfItsBatchAlone(t *testing.T) {
	f := setUp(t)
	for i := range 4 {
		f.load("t", "a", file{fmt.Sprint(i), fmt.Sprint("day=", i)})
	}
	handovers := append(f.expectAll(), f.expectAll()[0])
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, 0))
	f.is(f.AbandonLoad(f.ctx, handovers[2].To), nil)

	want := []error{nil, core.ErrFenced, core.ErrFenced, nil, core.ErrFenced} // dropped, given up, and moved twice
	for i, err := range f.at("b").CommitMoves(f.ctx, handovers) {
		f.is(err, want[i])
	}
	f.same(f.rows("t"), 3)
	left := ok(f.MovesFrom(f.ctx, "a"))
	f.same([]any{len(left), left[0].Load.ID}, []any{1, handovers[2].From.ID})
}

func TestBatchesOfMovesKeepRowsAndPinsThroughDropsReplacementsAndReverts(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := drainedWorld{setUp(t), rand.New(rand.NewPCG(seed, 2)), map[piece.ID]tabledb.Source{}, map[siteDay][]tabledb.Source{}, map[piece.Owner]replaced{}}
			var table tabledb.Table
			steps := func() {
				for range 5 {
					w.step(table.Loads)
					table = ok(w.Table(w.ctx, "t"))
				}
			}
			for round := range 6 {
				steps()
				job := w.submit(fmt.Sprint(round), "", "t")
				pinned, _ := w.splitsRead(job)
				steps()
				if len(ok(w.MovesFrom(w.ctx, "a"))) > 0 {
					w.is(errors.Join(w.at("b").CommitMoves(w.ctx, w.expectAll())...), nil)
				}
				ok(w.Tidy(w.ctx))
				table = ok(w.Table(w.ctx, "t"))
				w.same(w.miscounted(table), "map[]")
				read, sites := w.splitsRead(w.followMoves(job))
				w.same([]any{read, slices.Contains(sites, "a")}, []any{pinned, false})
			}
		})
	}
}
