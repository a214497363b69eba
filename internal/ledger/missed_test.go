package ledger_test

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// withoutB gives site a's handle as it is while b is cut off.
func (f fixture) withoutB() *ledger.Ledger {
	book := f.at("a")
	book.InReach = func(site piece.Site) bool { return site != "b" }
	return book
}

// M7051.
func TestALoadThatADropHasMissedHoldsJobsUntilTheUserDecides(t *testing.T) {
	for name, c := range map[string]struct {
		drop             tabledb.Selection
		loadsLater, owes bool
	}{
		"its partition":         {drop: tabledb.Selection{Partition: "day=1"}, owes: true},
		"its site":              {drop: tabledb.Selection{Site: "b"}, owes: true},
		"another partition":     {drop: tabledb.Selection{Partition: "day=2"}},
		"another site":          {drop: tabledb.Selection{Partition: "day=1", Site: "a"}},
		"a load after the drop": {drop: tabledb.Selection{Partition: "day=1"}, loadsLater: true},
	} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.add("a", plainly, at(1, "day=1", "a's first"), at(2, "day=2", "a's second"))
			f.add("b", plainly, at(3, "day=1", "b's first"))
			load := func() { f.confirm("b", tabledb.Intent{Append: true}, at(4, "day=1", "unpublished")) }
			if !c.loadsLater {
				load()
			}
			ok(f.withoutB().DropAsOf(f.ctx, "t", c.drop, 0))
			if c.loadsLater {
				load()
			}
			owed := f.findTwins("b")
			if f.same(len(owed.Partitions) > 0, c.owes); c.owes {
				f.same(strings.Contains(owed.Owing[0].String(), "braid drop --table t --site b"), true)
				ok(0, f.Forgo(f.ctx, "t", "b", tabledb.Waiver{}))
				f.same(len(f.findTwins("b").Partitions), 0)
			}
		})
	}
}

// M7052.
func TestADarkSitesLoadOfAFileThatARevertOrAListingBringsHoldsJobs(t *testing.T) {
	list := func(partition string, appends bool) func(fixture, *ledger.Ledger, piece.Owner) {
		return func(f fixture, book *ledger.Ledger, _ piece.Owner) {
			listing := tabledb.Listing{Attachment: tabledb.Attachment{Site: "a", Location: "/exports", Append: appends}, Columns: numbers}
			listing.Load, listing.Sources = ok(book.BeginEmpty(f.ctx, "t", "a/0")), []tabledb.Source{at(9, partition, "stray")}
			if !appends {
				listing.New = listing.Sources
			}
			ok(book.CommitListing(f.ctx, listing))
		}
	}
	for name, c := range map[string]struct {
		change func(fixture, *ledger.Ledger, piece.Owner)
		owes   bool
	}{
		"a revert":                      {func(f fixture, book *ledger.Ledger, fix piece.Owner) { ok(book.Revert(f.ctx, "t", fix, "a/0", true)) }, true},
		"an attach":                     {list("day=1", false), true},
		"an attach of another day":      {list("day=2", false), true},
		"an attach whose files are new": {list("day=1", true), false},
	} {
		for _, comparedBefore := range []bool{false, true} {
			t.Run(name, func(t *testing.T) {
				f := setUp(t)
				f.add("a", plainly, at(1, "day=1", "stray"))
				f.add("b", plainly, at(2, "day=1", "b's first"))
				fix := f.add("a", tabledb.Intent{Replace: []string{"day=1"}, DropUnmatched: true}, at(3, "day=1", "own"))
				f.confirm("b", plainly, at(4, "day=1", "stray"))
				if log := f.site("b").Log; comparedBefore {
					s := ok(log.Publishing.Read(f.ctx, idOfT()))
					f.same(ok(log.FindTwins(f.ctx, s.Tail, s.Table)), false)
				}
				c.change(f, f.withoutB(), fix.ID)
				f.same(len(f.findTwins("b").Partitions) > 0, c.owes)
			})
		}
	}
}

// M7403.
func TestJobsAreWarnedOfTheRowsOfASiteThatWasLostInItsDrain(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	f.load("t", "b", file{"y", "day=1"})
	ok(0, tabledb.Barriers{Ledger: &f.TableDB}.End(f.ctx, "b"))
	ok(0, f.ForgetSite(f.ctx, "b"))
	f.same(len(f.table().Failures("b")), 1)
}

// M7404.
func TestATableStillNeedsSealsOnceItsLastSiteHasBeenRemoved(t *testing.T) {
	for name, hasHeir := range map[string]bool{"with an heir": true, "without": false} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			ok(0, f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a"}, SealBy: []string{"day"}}))
			load := f.load("t", "a", file{"x", "day=1"}, file{"y", "day=2"})
			f.seal("a", "day=1")
			if hasHeir {
				f.handOver(load, "b")
			}
			ok(0, f.ForgetSite(f.ctx, "a"))
			_, err := f.begin("t", "b", file{"z", "day=3"})
			if !hasHeir {
				f.is(err, core.ErrInvalid)
				ok(0, f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"b"}, SealBy: []string{"day"}}))
				f.load("t", "b", file{"z", "day=3"})
				return
			}
			f.is(err, nil)
			f.same(f.table().Unsealed([]string{"day=1", "day=2", "day=3"}), "[{b day=2} {b day=3}]")
		})
	}
}

// M7551.
func TestManyMissedDropsHoldOnlyTheirOwnPartitions(t *testing.T) {
	const drops = 40
	f, day := setUp(t), func(n int) string { return fmt.Sprint("day=", n) }
	f.add("b", plainly, at(100, "day=100", "of an earlier outage"))
	ok(f.withoutB().DropAsOf(f.ctx, "t", tabledb.Selection{Site: "b"}, 0))
	for n := range drops {
		f.add("b", plainly, at(uint64(n), day(n), day(n)))
	}
	f.confirm("b", plainly, at(101, "day=100", "tonight's"))
	f.confirm("b", plainly, at(102, day(0), "late"))
	for n := range drops {
		ok(f.withoutB().DropAsOf(f.ctx, "t", tabledb.Selection{Partition: day(n)}, 0))
	}
	f.same(f.findTwins("b").Partitions, []string{day(0)})
}

// M5005.
func TestASiteConfirmsAColumnsFirstValueAndNoTypeChangesWithoutIt(t *testing.T) {
	for name, publishes := range map[string]bool{"in its tail": false, "once published": true} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			commit := func(site piece.Site, path uint64, typ string, isNull bool) (tabledb.Load, error) {
				log, columns := f.site(site).Log, []piece.Column{{Name: "n", Type: typ}}
				offer := tabledb.Offer{Sources: []tabledb.Source{at(path, "day=1", fmt.Sprint(path))}}
				begun := ok(log.BeginLoad(f.ctx, "t", piece.Node(site+"/0"), offer))
				split := piece.Split{File: piece.File{Hash: hash(string(begun.ID)), Size: 100}, Rows: 1, Partition: "day=1"}
				listed := ok(f.site(site).Lists().Write(f.ctx, begun.ID, columns, nil, []piece.Split{split}))
				if isNull {
					listed.Widenings = drift.AllowedBy(columns)
				}
				return log.CommitListed(f.ctx, begun, listed)
			}
			ok(commit("a", 1, "VARCHAR", true))
			ok(commit("b", 2, "VARCHAR", true))
			before := f.table().Version
			first := ok(commit("b", 3, "VARCHAR", false))
			f.same([]bool{first.Judged != 0, f.table().Version == before}, []bool{true, true})
			if publishes {
				ok(0, f.site("b").Log.Publisher.Flush(f.ctx, idOfT()))
			}
			f.is(errOf(commit("a", 4, "DATE", false)), core.ErrInvalid)
			f.same(f.table().Columns[0].Type, "VARCHAR")
		})
	}
}

// M7556.
func TestTheDropOfALongBackfillVoidsOnlyTheSealsOfItsDates(t *testing.T) {
	const days = 400
	f := setUp(t)
	day := func(n int) string { return "day=" + time.Date(2025, 1, n, 0, 0, 0, 0, time.UTC).Format(time.DateOnly) }
	var backfill []tabledb.Source
	for n := range days {
		backfill = append(backfill, at(uint64(n), day(n), day(n)))
	}
	load := f.add("b", plainly, backfill...)
	f.add("b", plainly, at(days, day(days), "tonight's"))
	for _, n := range []int{0, days - 1, days} {
		ok(0, f.site("b").Log.Seal(f.ctx, "t", day(n)))
	}
	ok(f.withoutB().DropAsOf(f.ctx, "t", tabledb.Selection{Load: load.ID}, 0))
	f.findTwins("b")
	f.same(f.table().Seals, []tabledb.Seal{{Site: "b", Partition: day(days)}})
}
