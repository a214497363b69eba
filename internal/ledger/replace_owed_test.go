package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestARevertLeavesASignOfAnOwedFileThatItTakesAway(t *testing.T) {
	const day = "day=2024-01-01"
	for _, c := range []struct{ fails, adds bool }{{true, true}, {true, false}, {false, true}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			f := setUp(t)
			f.add("a", tabledb.Intent{}, at(1, day, "morning"))
			files := []tabledb.Source{at(1, day, "corrected")}
			if c.adds {
				files = append(files, at(2, day, "evening"))
			}
			if c.fails {
				ok(0, f.AbandonLoad(f.ctx, ok(f.offer("a", replacingAll(day), files...)).ID))
			}
			replacement := f.add("a", replacingAll(day), files...)
			ok(0, f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: day}))
			ok(f.Revert(f.ctx, "t", replacement.ID, "a/0", true))
			table, lacks := ok(f.Table(f.ctx, "t")), c.fails && c.adds
			f.same([]any{c, len(table.OpenFailedLoads()) > 0, len(table.Seals) == 0}, []any{c, lacks, lacks})
		})
	}
}

func TestASealWaitsForAReplacementOfTheSameFiles(t *testing.T) {
	const day = "day=2024-01-01"
	f, anew, seal := setUp(t), replacingAll(day), tabledb.Seal{Site: "a", Partition: day}
	anew.Options = "--null NA"
	f.add("a", tabledb.Intent{}, at(1, day, "rows"))
	ok(f.offer("a", anew, at(1, day, "rows")))
	f.is(f.Seal(f.ctx, "t", seal), core.ErrLoading)
	f.add("a", anew, at(1, day, "rows")) // a second try, while the first is still open
	f.is(f.Seal(f.ctx, "t", seal), nil)
}

func TestADayThatWasOnlyOwedIsRecordedAsExpired(t *testing.T) {
	for _, bySweep := range []bool{true, false} {
		t.Run(fmt.Sprint(bySweep), func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"newest", "day=2024-01-09"})
			ok(0, f.AbandonLoad(f.ctx, ok(f.begin("t", "b", file{"bad", "day=2024-01-01"}, file{"kept", "day=2024-01-09"})).ID))
			want := "[day=2024-01-01]"
			if bySweep {
				f.load("t", "a", file{"old", "day=2024-01-03"})
			}
			ok(0, f.Retain(f.ctx, "t", 2, true))
			ok(f.Expire(f.ctx, time.Now()))
			if !bySweep {
				f.load("t", "a", file{"old", "day=2024-01-03"}, file{"new", "day=2024-01-08"})
				want = "[day=2024-01-01 day=2024-01-03]"
			}
			r := ok(f.Table(f.ctx, "t")).Retention
			f.same(r.StillGone(), "[day=2024-01-01 day=2024-01-03]")
			f.same(r.NeverLoaded(), want)
		})
	}
}

func TestAReplacementLeavesADayThatIsAboutToExpireToTheSweep(t *testing.T) {
	const old, kept = "day=2024-01-01", "day=2024-01-09"
	f := setUp(t)
	f.add("a", tabledb.Intent{}, at(1, old, "old"), at(2, kept, "kept"))
	ok(0, f.Retain(f.ctx, "t", 2, true))
	begun, err := f.offer("a", tabledb.Intent{Replace: []string{old, kept}}, at(1, old, "old"), at(2, kept, "corrected"))
	if err != nil {
		t.Fatal(err)
	}
	ok(f.commit(begun, numbers))
	ok(f.Expire(f.ctx, time.Now()))
	f.same(ok(f.Table(f.ctx, "t")).Retention.StillGone(), "["+old+"]")
}
