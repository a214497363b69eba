package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
)

func TestExpiredFilesBeginAnHeirsHistoryUnlessItOffersTheOldestInheritedDate(t *testing.T) {
	day := func(ago int) string { return time.Now().UTC().AddDate(0, 0, -ago).Format("day=2006-01-02") }
	expired, oldest, newer := file{"expired", day(40)}, file{"oldest", day(3)}, file{"newer", day(2)}
	for name, c := range map[string]struct {
		files []file
		began string
	}{
		"the retired site's folder":   {[]file{expired, oldest, newer, {"new", day(1)}}, ""},
		"a folder that lacks the day": {[]file{expired, {"new", day(1)}}, day(40)},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "c", oldest, newer)
			f.handOverAll("c", "b", 1)
			ok(0, f.Retain(f.ctx, "t", 30, true))
			f.load("t", "b", c.files...)
			f.same(ok(f.Table(f.ctx, "t")).Retention.Began["b"], c.began)
		})
	}
}

func TestACorrectionMakesAnHeirOweNoInheritedDateBeforeItsOwnFirst(t *testing.T) {
	for name, c := range map[string]struct {
		own  []file
		want string
	}{
		"it has no rows of its own": {nil, "[day=2024-01-03 day=2024-01-04]"},
		"it began later":            {[]file{{"own", "day=2024-01-04"}}, "[day=2024-01-03]"},
		"it began on that day":      {[]file{{"own", "day=2024-01-02"}}, "[]"},
		"it began sooner":           {[]file{{"own", "day=2023-12-31"}}, "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "c", file{"1", "day=2024-01-01"}, file{"2", "day=2024-01-02"}, file{"3", "day=2024-01-03"}, file{"4", "day=2024-01-04"})
			for _, own := range c.own {
				f.load("t", "b", own)
			}
			f.handOverAll("c", "b", 1)
			f.same(ok(f.Table(f.ctx, "t")).BetweenCorrections("b"), "[]")
			ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Site: "c", Partition: "day=2024-01-02"}, 0))
			f.load("t", "b", file{"corrected", "day=2024-01-02"})
			f.same(ok(f.Table(f.ctx, "t")).BetweenCorrections("b"), c.want)
		})
	}
}

func TestAnHeirThatBringsExpiredDatesBackOwesTheInheritedOnesOnlyIfItsFolderLacksThem(t *testing.T) {
	day := func(ago int) string { return time.Now().UTC().AddDate(0, 0, -ago).Format("day=2006-01-02") }
	expired, kept := file{"expired", day(40)}, file{"kept", day(3)}
	for want, files := range map[string][]file{"[" + day(3) + "]": {expired, kept}, "[]": {expired}} {
		t.Run(want, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "c", expired, kept)
			ok(0, f.Retain(f.ctx, "t", 30, true))
			ok(f.Expire(f.ctx, time.Now()))
			ok(0, f.Retain(f.ctx, "t", 60, false))
			f.handOverAll("c", "b", 1)
			f.load("t", "b", files...)
			f.same(ok(f.Table(f.ctx, "t")).BetweenCorrections("b"), want)
		})
	}
}

func TestACorrectionExcusesNoHeirThatIsDeclaredOrReplacesItsOwnFirstDay(t *testing.T) {
	for _, declared := range []bool{true, false} {
		t.Run(fmt.Sprint("declared ", declared), func(t *testing.T) {
			f := setUp(t)
			f.load("t", "c", file{"1", "day=2024-01-01"}, file{"2", "day=2024-01-02"})
			if !declared {
				f.add("b", tabledb.Intent{Replace: []string{"day=2024-01-01"}}, at(1, "day=2024-01-01", "own"))
			}
			f.handOverAll("c", "b", 1)
			ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Site: "c", Partition: "day=2024-01-01"}, 0))
			if declared {
				f.load("t", "b", file{"corrected", "day=2024-01-01"})
			} else {
				f.add("b", tabledb.Intent{Replace: []string{"day=2024-01-01"}}, at(1, "day=2024-01-01", "own and corrected"))
			}
			table := f.table()
			if declared {
				table.Sites = []piece.Site{"b"}
			}
			f.same(table.BetweenCorrections("b"), "[]")
		})
	}
}
