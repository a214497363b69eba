package ledger_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func (f fixture) table() tabledb.Table { return ok(f.Table(f.ctx, "t")) }

func (f fixture) dropRows(s tabledb.Selection) { ok(f.DropAsOf(f.ctx, "t", s, f.table().Version)) }

func (f fixture) seal(site piece.Site, partition string) {
	ok(0, f.Seal(f.ctx, "t", tabledb.Seal{Site: site, Partition: partition}))
}

func TestASealGoesWithAnyOfTheRowsThatItCovered(t *testing.T) {
	const third, fourth = "day=2027-01-03", "day=2027-01-04"
	for _, sealBy := range [][]string{nil, {"day"}} {
		t.Run("sealed by "+strings.Join(sealBy, ","), func(t *testing.T) {
			f := setUp(t)
			ok(0, f.Declare(f.ctx, "t", tabledb.Declaration{Sites: []piece.Site{"a", "b"}, SealBy: sealBy}))
			for _, day := range []string{third, fourth} {
				f.load("t", "a", file{"a" + day, day + "/region=eu"})
				f.load("t", "b", file{"b" + day, day + "/region=us"})
				f.seal("a", day)
				f.seal("b", day)
			}
			f.dropRows(tabledb.Selection{Partition: fourth + "/region=us"})
			f.same(f.table().Seals, []tabledb.Seal{{Site: "a", Partition: third}, {Site: "a", Partition: fourth}, {Site: "b", Partition: third}})
			f.load("t", "b", file{"again", fourth + "/region=us"})
			f.dropRows(tabledb.Selection{Partition: "region=eu"})
			f.same(f.table().Seals, []tabledb.Seal{{Site: "b", Partition: third}})
		})
	}
}

func TestARevertTakesTheSealOfADayThatItsLoadHadAdded(t *testing.T) {
	const third, fourth = "day=2027-01-03", "day=2027-01-04"
	f := setUp(t)
	f.add("a", tabledb.Intent{}, at(1, third, "old"))
	replacement := f.add("a", tabledb.Intent{Replace: []string{third, fourth}}, at(1, third, "new"), at(2, fourth, "added"))
	f.seal("a", third)
	f.seal("a", fourth)
	ok(f.at("a").Revert(f.ctx, "t", replacement.ID, "a/0", true))
	f.same(f.table().Seals, []tabledb.Seal{{Site: "a", Partition: third}})
}

func january(day int) string {
	return time.Date(2027, 1, day, 0, 0, 0, 0, time.UTC).Format("day=2006-01-02")
}

func TestAFailedLoadIsOwedAgainOnceItsSiteIsDeclaredAgain(t *testing.T) {
	f := setUp(t)
	declare := func(sites ...piece.Site) { ok(0, f.Declare(f.ctx, "t", tabledb.Declaration{Sites: sites})) }
	ok(0, f.AbandonLoad(f.ctx, ok(f.begin("t", "b", file{"bad", january(4)})).ID))
	declare("a")
	f.same(len(f.owed("b")), 0)
	f.command(1).tell(tabledb.Loaded, january(5))
	f.command(2).tell(tabledb.GaveUp, january(5))
	ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{}))
	declare("a", "b")
	f.same(f.owed("b"), []string{january(4)})
}

// dropped lists the partitions whose rows a site is known to have lost by a drop.
func (f fixture) dropped(site piece.Site) (partitions []string) {
	for _, s := range f.table().OpenFailedLoads() {
		if s.Dropped && s.Site == site {
			partitions = append(partitions, s.Partitions...)
		}
	}
	return slices.Sorted(slices.Values(partitions))
}

func TestEveryDropOfASitesRowsIsRememberedUntilItLoadsOrSealsThem(t *testing.T) {
	f := setUp(t)
	var days []string
	for day := range 40 {
		days = append(days, january(day))
		f.load("t", "b", file{fmt.Sprint(day), january(day)})
		f.dropRows(tabledb.Selection{Site: "b", Partition: january(day)})
	}
	f.same([][]string{f.dropped("b"), f.owed("b")}, [][]string{days, nil})
	f.load("t", "b", file{"again", days[0]})
	f.seal("b", days[1])
	f.same(f.dropped("b"), days[2:])
}

func TestADropOfALoadOrOfAPartOfADayIsRemembered(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"1", january(3) + "/depot=1"}, file{"2", january(3) + "/depot=2"}, file{"3", january(2) + "/depot=1"})
	f.load("t", "b", file{"4", january(4) + "/depot=1"})
	f.dropRows(tabledb.Selection{Load: f.load("t", "b", file{"5", january(4) + "/depot=1"}).ID})
	f.dropRows(tabledb.Selection{Partition: january(3) + "/depot=2"})
	f.dropRows(tabledb.Selection{Partition: january(2)})
	f.same([][]string{f.dropped("a"), f.dropped("b")}, [][]string{{january(3) + "/depot=2"}, {january(4) + "/depot=1"}})
}

func TestADropOfMoreDaysThanCanBeListedIsRememberedByTheNewest(t *testing.T) {
	f := setUp(t)
	var files []file
	for day := range 400 {
		files = append(files, file{fmt.Sprint(day), january(day)})
	}
	f.load("t", "b", files...)
	f.dropRows(tabledb.Selection{Site: "b"})
	f.same(slices.Contains(f.dropped("b"), january(399)), true)
}

func TestASitesHistoryStillBeginsWithADayThatWasDroppedEverywhere(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"mistyped", "day=2017-01-03"}, file{"3", january(3)}, file{"4", january(4)})
	for _, day := range []string{"day=2017-01-03", january(3), january(4)} {
		f.dropRows(tabledb.Selection{Partition: day})
	}
	f.same(f.table().Retention.Began["b"], january(3))
}

func TestAFailedLoadIsOwedWhileItsSecondDateKeepsIt(t *testing.T) {
	const kept, old = "day=2024-01-01/billed=2024-03-09", "day=2024-01-01/billed=2024-01-20"
	var many []string
	for day := 1; day <= 20; day++ { // so many are listed by their first dates alone
		many = append(many, fmt.Sprintf("day=2023-12-%02d/billed=2024-03-09", day))
	}
	for _, c := range []struct {
		stage tabledb.Stage
		found []string
	}{{tabledb.Found, []string{kept}}, {tabledb.Found, many}, {tabledb.Searching, []string{"day=2024-01-01"}}} {
		t.Run(c.found[0], func(t *testing.T) {
			f := setUp(t)
			f.load("t", "a", file{"old", "day=2024-01-02/billed=2024-01-03"}, file{"new", "day=2024-03-10/billed=2024-03-10"})
			f.command(1).tell(tabledb.GaveUp, old)
			ok(0, f.Retain(f.ctx, "t", 30, true))
			ok(f.Expire(f.ctx, time.Now()))
			f.same(len(f.owed("a")), 0)

			killed := f.command(2)
			killed.tell(c.stage, c.found...)
			ok(0, f.InterruptLoad(f.ctx, killed.notice.Announcement))
			f.same(len(f.owed("a")), len(c.found))
		})
	}
}

func TestDatesThatALoadPassesOverCountAsExpired(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"new", "day=2024-03-10"})
	ok(0, f.Retain(f.ctx, "t", 30, false))
	f.load("t", "a", file{"old", "day=2024-01-05"}, file{"newer", "day=2024-03-11"})
	f.is(errOf(f.begin("t", "b", file{"older", "day=2024-01-03"})), core.ErrInvalid)
	f.command(1).tell(tabledb.GaveUp, "day=2024-01-01")
	f.same(f.table().Retention.StillGone(), []string{"day=2024-01-01", "day=2024-01-03", "day=2024-01-05"})

	version := f.table().Version
	ok(f.begin("t", "a", file{"old", "day=2024-01-05"}, file{"newer", "day=2024-03-11"}))
	f.same(f.table().Version, version)

	ok(0, f.Retain(f.ctx, "t", 0, false))
	f.load("t", "a", file{"old", "day=2024-01-05"})
	f.same(f.table().Retention.StillGone(), []string{"day=2024-01-01", "day=2024-01-03"})
}
