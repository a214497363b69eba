package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/await"
	"braid/internal/ledger/tabledb"
)

// A nightly table keeps 3 days. Each night of site a has rows up to 1 day ahead, and each of site b up to 5.
type nightly struct {
	fixture
	layout string // takes the night and the other date
	night  int
}

// firstNight is today, so that a load, which goes by the real clock, passes over no file.
var firstNight = time.Now().UTC().Truncate(24 * time.Hour)

func dateOf(night int) string { return firstNight.AddDate(0, 0, night).Format(time.DateOnly) }

func startNightly(t *testing.T, layout string) *nightly {
	n := &nightly{fixture: setUp(t), layout: layout}
	n.pass(1, "a", "b")
	ok(0, n.Retain(n.ctx, "t", 3, false))
	ok(0, n.Declare(n.ctx, "t", tabledb.Declaration{Date: "made"}))
	return n
}

func (n *nightly) loadNight(site piece.Site, night int) {
	var files []file
	for ahead := range map[piece.Site]int{"a": 2, "b": 6}[site] {
		partition := fmt.Sprintf(n.layout, dateOf(night), dateOf(night+ahead))
		files = append(files, file{fmt.Sprint(site, night, "-", ahead), partition})
	}
	n.load("t", site, files...)
}

func (n *nightly) now() time.Time { return firstNight.AddDate(0, 0, n.night).Add(time.Hour) }

// pass plays so many nights, at which only some sites load, and lets rows expire after each.
func (n *nightly) pass(nights int, sites ...piece.Site) {
	for range nights {
		for _, site := range sites {
			n.loadNight(site, n.night)
		}
		n.night++
		ok(n.Expire(n.ctx, n.now()))
	}
}

// late is what a job without a filter waits for.
func (n *nightly) late() string {
	table := ok(n.Table(n.ctx, "t"))
	dates, _ := await.NewDates(tabledb.HistoriesOf(table), n.now(), "made")
	all, _ := dates.Candidates()
	return fmt.Sprint(dates.Judge(await.Filters{Read: [][]string{all}}, table.Retention.HasExpired).Late)
}

// M1220. The night is owed both while another site has rows of it, and when none has. No other night is (M316).
func TestASkippedNightIsOwedAfterRetentionIfASecondDateMayKeepIt(t *testing.T) {
	for _, layout := range []string{"due=%[2]s/made=%[1]s", "made=%[1]s/until=%[2]s"} {
		for skipper, other := range map[piece.Site]piece.Site{"a": "b", "b": "a"} {
			t.Run(layout[:3]+" at "+string(skipper), func(t *testing.T) {
				n, skipped := startNightly(t, layout), "made="+dateOf(8)
				for range 7 {
					n.pass(1, "a", "b")
					n.same(n.late(), "map[]")
				}
				n.pass(1, other)
				for range 10 {
					n.pass(1, "a", "b")
					n.same(n.late(), fmt.Sprintf("map[%s:[%s]]", skipper, skipped))
				}
				ok(0, n.Seal(n.ctx, "t", tabledb.Seal{Site: skipper, Partition: skipped}))
				n.same(n.late(), "map[]")
				n.pass(2, "a", "b")
				n.same([]any{n.late(), len(ok(n.Table(n.ctx, "t")).Retention.Skipped)}, []any{"map[]", 0})
			})
		}
	}
}

func TestASkippedNightOfATableWithOneDateExpires(t *testing.T) {
	n := startNightly(t, "made=%[1]s/kind=x%[2]s")
	n.pass(1, "a")
	n.pass(1, "a", "b")
	n.same(n.late(), "map[b:[made="+dateOf(1)+"]]")
	n.pass(3, "a", "b")
	n.same(n.late(), "map[]")
}
