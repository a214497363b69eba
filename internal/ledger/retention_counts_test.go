package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh"
)

func TestSkippedFilesHaveKnownBoundsOnlyIfTheyAreThoseThatExpired(t *testing.T) {
	old, newest := file{"old", "day=2024-01-01"}, file{"newest", "day=2024-01-09"}
	for name, c := range map[string]struct {
		load func(f fixture)
		want string
	}{
		"the same folder": {func(f fixture) { f.load("t", "a", old, newest, file{"next", "day=2024-01-10"}) }, "[]"},
		"a late file": {func(f fixture) {
			f.load("t", "a", old, file{"late", "day=2024-01-01"}, file{"next", "day=2024-01-10"})
		}, "[day=2024-01-01]"},
		"a corrected file": {func(f fixture) {
			f.load("t", "a", file{"corrected", "day=2024-01-01"}, file{"next", "day=2024-01-10"})
		}, "[day=2024-01-01]"},
		"another site": {func(f fixture) { f.load("t", "b", old, file{"next", "day=2024-01-10"}) }, "[day=2024-01-01]"},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", old, newest)
			ok(0, f.Retain(f.ctx, "t", 2, true))
			ok(f.Expire(f.ctx, time.Now()))
			c.load(f)
			f.same(f.table().Retention.NeverLoaded(), c.want)
		})
	}
}

func TestAnExpiredDayIsPartlyBackUntilItHasAllItsRowsOrIsSealed(t *testing.T) {
	const day = "day=2024-01-01"
	f, eu, us := setUp(t), file{"eu", day + "/region=eu"}, file{"us", day + "/region=us"}
	f.load("t", "a", eu, file{"newest", "day=2024-01-09/region=eu"})
	f.load("t", "b", us)
	f.load("t", "c", file{"later", "day=2024-01-02/region=eu"})
	ok(0, f.Retain(f.ctx, "t", 2, true))
	ok(f.Expire(f.ctx, time.Now()))
	ok(0, f.Retain(f.ctx, "t", 0, false))
	f.same(tabledb.PartlyBack(f.table()), "map[]")
	f.load("t", "a", eu)
	f.same(tabledb.PartlyBack(f.table()), "map[a:["+day+"] b:["+day+"] c:[]]")
	ok(0, f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: day}))
	f.same(tabledb.PartlyBack(f.table()), "map[a:[] b:["+day+"] c:[]]")
	f.load("t", "b", us)
	f.same(tabledb.PartlyBack(f.table()), "map[a:[] b:[] c:[]]")
}

func TestADayThatExpiresAgainIsCountedOnce(t *testing.T) {
	const day = "day=2024-01-01"
	f, eu, us, newest := setUp(t), file{"eu", day + "/region=eu"}, file{"us", day + "/region=us"}, file{"newest", "day=2024-01-09/region=eu"}
	expire := func() {
		ok(0, f.Retain(f.ctx, "t", 2, true))
		ok(f.begin("t", "a", eu, newest)) // skips a day that is about to expire
		ok(f.Expire(f.ctx, time.Now()))
		ok(f.begin("t", "a", eu, newest))
		f.same(f.table().Retention.NeverLoaded(), "[]")
		ok(0, f.Retain(f.ctx, "t", 0, false))
	}
	for range 3 {
		f.load("t", "a", eu, newest)
		f.load("t", "b", us)
		f.same(slices.Concat(slices.Collect(maps.Values(tabledb.PartlyBack(f.table())))...), "[]")
		expire()
	}
	f.load("t", "a", eu)
	f.same(tabledb.PartlyBack(f.table()), "map[a:["+day+"] b:["+day+"]]")
}

func TestAQuietSiteMayRepeatItsFolderOnceAllOfItHasExpired(t *testing.T) {
	f, older, last := setUp(t), file{"older", "day=2024-01-01"}, file{"last", "day=2024-01-02"}
	f.load("t", "a", file{"newest", "day=2024-01-09"})
	f.load("t", "b", older, last)
	ok(0, f.Retain(f.ctx, "t", 2, true))
	for range 2 { // before the rows have gone, and after
		repeat := ok(f.begin("t", "b", older, last))
		f.same([]any{repeat.ID == "", repeat.Expired, len(repeat.Notes)}, []any{true, 2, 1})
		f.is(errOf(f.begin("t", "b", older)), core.ErrInvalid)
		ok(f.Expire(f.ctx, time.Now()))
	}
	f.is(errOf(f.begin("t", "b", older, last, file{"late", "day=2024-01-03"})), core.ErrInvalid)
}

func TestADayThatJobsWaitForCountsAsSkippedOnceItHasExpired(t *testing.T) {
	const day = "day=2024-01-03"
	for name, c := range map[string]struct {
		excuse func(f fixture)
		want   string
	}{
		"owed":     {func(fixture) {}, "[" + day + "]"},
		"loaded":   {func(f fixture) { f.load("t", "b", file{"late", day}) }, "[]"},
		"sealed":   {func(f fixture) { ok(0, f.Seal(f.ctx, "t", tabledb.Seal{Site: "b", Partition: day})) }, "[]"},
		"left out": {func(f fixture) { ok(0, f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a"}})) }, "[]"},
		"removed": {func(f fixture) {
			removal := core.StatusChange{StatusChange: mesh.StatusChange{Name: "b", Standing: mesh.Removed}}
			ok(0, core.NewCollection[core.StatusChange](&f.Ledger.Core, core.StatusChangeCollection).Put(f.ctx, "b", removal))
		}, "[]"},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			for night := range 7 {
				partition := fmt.Sprint("day=2024-01-0", 1+night)
				if f.load("t", "a", file{"a" + partition, partition}); partition != day {
					f.load("t", "b", file{"b" + partition, partition})
				}
			}
			c.excuse(f)
			for _, days := range []int{5, 2} { // the first keeps that day
				f.same(f.table().Retention.NeverLoaded(), "[]")
				ok(0, f.Retain(f.ctx, "t", days, true))
				ok(f.Expire(f.ctx, time.Now()))
			}
			f.same(f.table().Retention.NeverLoaded(), c.want)
		})
	}
}
