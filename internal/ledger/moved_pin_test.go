package ledger_test

import (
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

// handOverAll does a drain's moves, or the first few of them.
func (f fixture) handOverAll(from, heir piece.Site, most int) {
	moves := ok(f.MovesFrom(f.ctx, from))
	for _, move := range moves[:min(most, len(moves))] {
		f.handOver(move.Load, heir)
	}
}

// splitsRead lists the splits that a job's sites would read, and demands that each is kept where it is read.
func (f fixture) splitsRead(j ledger.Job) (splits []string, sites []piece.Site) {
	f.t.Helper()
	for _, load := range ok(f.PinnedBy(f.ctx, j.Attempt, j.Pin[0])).Loads {
		fate := ok(f.at(load.Site).Fate(f.ctx, load.ID))
		for _, s := range ok(f.Splits(f.ctx, load)) {
			if splits = append(splits, s.Partition+s.Hash.String()); !fate.Keeps(s.Hash) {
				f.t.Fatalf("site %s may delete a split of %s that job %s reads", load.Site, load.ID, j.ID)
			}
		}
		sites = append(sites, load.Site)
	}
	slices.Sort(splits)
	return splits, sites
}

func (f fixture) followMoves(j ledger.Job) ledger.Job {
	return ok(f.Reread(f.ctx, ok(f.WithMoves(f.ctx, j)), nil, "it started again"))
}

func TestAJobReadsItsPinnedRowsOnceThroughMovesDropsAndReplacements(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			w := drainedWorld{setUp(t), rand.New(rand.NewPCG(seed, 1)), map[piece.ID]tabledb.Source{}, map[siteDay][]tabledb.Source{}, map[piece.Owner]replaced{}}
			var table tabledb.Table
			var jobs []ledger.Job
			pinned := map[tabledb.JobID][]string{}
			for step := range 60 {
				w.step(table.Loads)
				from, heir := w.someSite(), w.someSite()
				drained := from != heir && w.IntN(5) == 0
				if drained {
					w.handOverAll(from, heir, 1000)
					w.same(ok(w.StakeOf(w.ctx, from)).Readers, "[]")
				} else if from != heir && w.IntN(5) == 0 {
					w.handOverAll(from, heir, 1)
				}
				ok(w.Tidy(w.ctx))
				table = ok(w.Table(w.ctx, "t"))
				w.same(w.miscounted(table), "map[]")
				if step%8 == 7 {
					j := w.submit(fmt.Sprint(step), "", "t")
					pinned[j.ID], _ = w.splitsRead(j)
					if jobs = append(jobs, j); len(jobs) > 3 {
						ok(w.Cancel(w.ctx, jobs[0].Attempt, "enough"))
						jobs = jobs[1:]
					}
				}
				for i := range jobs {
					if !drained && w.IntN(4) > 0 {
						continue
					}
					jobs[i] = w.followMoves(jobs[i])
					splits, sites := w.splitsRead(jobs[i])
					if w.same(splits, pinned[jobs[i].ID]); drained && slices.Contains(sites, from) {
						t.Fatalf("after step %d a job still reads at %s, which is drained", step, from)
					}
				}
			}
		})
	}
}

func TestRowsThatOnlyAPinHasHoldASiteUntilTheyHaveMovedAndGoWithTheJob(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "x"))
	j := f.submit("long", "", "t")
	want, _ := f.splitsRead(j)
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{}, 0))
	f.same(ok(f.StakeOf(f.ctx, "a")).Readers, []tabledb.JobID{j.ID})

	old := ok(f.MovesFrom(f.ctx, "a"))[0].Load
	copied := f.handOver(old, "b")
	f.same(ok(f.StakeOf(f.ctx, "a")), ledger.Stake{})
	f.is(errOf(f.LeftToMove(f.ctx, old.ID)), core.ErrFenced)
	f.is(errOf(f.Table(f.ctx, "t")), core.ErrNotFound)
	f.is(f.ForgetSite(f.ctx, "a"), nil)
	ok(f.Tidy(f.ctx))

	j = f.followMoves(j)
	splits, sites := f.splitsRead(j)
	f.same(splits, want)
	f.same(sites, "[b]")
	f.same(ok(f.Retry(f.ctx, j.Attempt, "b")).MovedBy, "map[]")
	f.same(f.life(copied), ledger.Dead)
}

func TestASiteThatAJobLeftOutIsNeitherReadAtItsHeirNorHidesWhatItInherits(t *testing.T) {
	f := setUp(t)
	f.add("a", plainly, at(1, "day=1", "of a"))
	f.add("b", plainly, at(2, "day=1", "of b"))
	waiting := ok(f.Submit(f.ctx, ledger.Spec{RequestID: "partial", Tables: []string{"t"}}, "a", nil, false))
	j := ok(f.Pin(f.ctx, waiting.Attempt, waiting.Epoch, []tabledb.Table{ok(f.Table(f.ctx, "t"))}, tabledb.Shortfall{Table: "t", Site: "b", LeftOut: true}))
	f.handOverAll("b", "c", 1)
	f.handOverAll("a", "b", 1)
	loads := ok(f.Input(f.ctx, f.followMoves(j)))[0].Loads
	if len(loads) != 1 || loads[0].Origin() != "a" || loads[0].Site != "b" {
		t.Errorf("the job reads %v", loads)
	}
}

// A job that pinned the rows before the column was dropped reads the healed ones once their site has gone.
func TestAHealGivesADroppedColumnTheTypeThatItHad(t *testing.T) {
	f := setUp(t)
	file, both := at(1, "day=1", "x"), append(slices.Clone(numbers), piece.Column{Name: "note", Type: "VARCHAR"})
	ok(f.commit(ok(f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{file}})), both))
	f.is(f.DropColumn(f.ctx, "t", "note", 0), nil)

	heal := ok(f.offerLost(file))
	f.same(heal.Columns, both)
	ok(f.commit(heal, both))
	f.same(ok(f.Table(f.ctx, "t")).Columns, numbers)
}
