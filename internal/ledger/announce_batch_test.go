package ledger_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"braid/internal/ledger/tabledb"
)

// keptNotices has each of some commands come to a random stage, with all its notices up to there. Their loaders and files recur.
func keptNotices(f fixture, r *rand.Rand, commands int, stages ...tabledb.Stage) (kept tabledb.Batch) {
	for range commands {
		c, last := f.command(1), stages[r.IntN(len(stages))]
		c.notice.LoaderName, c.notice.Delayed = fmt.Sprint("dock", r.IntN(8)), true
		found := tabledb.Finding{Partition: fmt.Sprint("day=", 2+r.IntN(5)), Listed: []tabledb.FoundFile{{Path: r.Uint64N(40), Stamp: r.Uint64N(2)}}}
		for c.notice.Found = []tabledb.Finding{found}; c.notice.Stage <= last; c.notice.Stage++ {
			if c.notice.Stage != tabledb.GaveUp || last == tabledb.GaveUp {
				kept = append(kept, c.notice)
			}
		}
	}
	return kept
}

// awaited describes all that jobs would wait for.
func (f fixture) awaited() (all []string) {
	table := f.table()
	for _, open := range table.Loading {
		all = append(all, fmt.Sprint(open.LoaderName, open.Partitions))
	}
	for _, failed := range table.Failures("a") {
		all = append(all, failed.Partitions...)
	}
	return slices.Sorted(slices.Values(all))
}

func TestASitesBacklogIsRecordedInOneWrite(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	kept := keptNotices(f, rand.New(rand.NewPCG(1, 1)), 600, tabledb.Searching, tabledb.Found, tabledb.GaveUp)
	before := ok(f.Space(f.ctx)).Revision
	ok(0, kept.Record(f.ctx, &f.TableDB))
	f.same(ok(f.Space(f.ctx)).Revision-before, int64(1))
	f.same(f.owed("a"), []string{"day=2", "day=3", "day=4", "day=5", "day=6"})

	awaited, version := f.awaited(), f.table().Version
	ok(0, kept.Record(f.ctx, &f.TableDB)) // from the second of the three nodes
	f.same([]any{f.awaited(), f.table().Version}, []any{awaited, version})
}

func TestABatchLeavesWhatItsNoticesLeaveOneByOne(t *testing.T) {
	for name, exists := range map[string]bool{"a table that has rows": true, "a new table": false} {
		t.Run(name, func(t *testing.T) {
			f, g, seed := setUp(t), newFixture(t, 2*time.Minute), rand.Uint64()
			for _, each := range []fixture{f, g} {
				if exists {
					each.load("t", "a", file{"x", "day=1"})
				}
			}
			kept := keptNotices(f, rand.New(rand.NewPCG(seed, 0)), 16, tabledb.Searching, tabledb.Found, tabledb.GaveUp, tabledb.Loaded)
			ok(0, kept.Record(f.ctx, &f.TableDB))
			for _, n := range slices.SortedStableFunc(slices.Values(kept), func(a, b tabledb.Notice) int { return int(b.Stage - a.Stage) }) {
				ok(g.Announce(g.ctx, n))
			}
			for _, each := range []fixture{f, g} {
				each.load("t", "a", file{"y", "day=1"})
			}
			if got, want := f.awaited(), g.awaited(); !slices.Equal(got, want) {
				t.Errorf("seed %d: got %v, want %v", seed, got, want)
			}
		})
	}
}
