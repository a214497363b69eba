package driver

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// tellRecent records the success of a command, which site a has kept for only a moment.
func (n night) tellRecent(run piece.Owner) {
	sure(n.Ledger.Announce(n.Context(), tabledb.Notice{Run: tabledb.Run{Announcement: run}, Table: "t", Loader: "a/0", Delayed: true, Recent: true, Stage: tabledb.Loaded}))
}

// laterRun gives the id of a command that begins after all that has happened so far.
func (n night) laterRun(rows int64) piece.Owner {
	n.bring("p=3", rows, tabledb.Intent{Append: true})
	return n.Ledger.NewRun(n.Context(), "t")
}

func TestRecentNoticesOfLaterCommandsDropNoPin(t *testing.T) {
	n := newNight(t)
	j, _ := n.run("FROM t, u")
	n.tellRecent(n.laterRun(10))
	n.tellRecent(n.laterRun(20))
	n.drive(j)
	if j, rows := n.finalInput(j); j.Try() != 1 || rows != "2 and 2" {
		t.Errorf("attempt %d reads %s rows", j.Try(), rows)
	}
}

func TestARecentNoticeOfAnEarlierCommandDropsAPinThoughLaterOnesFollowIt(t *testing.T) {
	n := newNight(t)
	earlier := n.Ledger.NewRun(n.Context(), "t")
	j, _ := n.run("FROM t, u")
	n.tellRecent(earlier)
	n.tellRecent(n.laterRun(10))
	if j, rows := n.finalInput(n.startedAgain(j)); j.Try() != 2 || rows != "12 and 2" {
		t.Errorf("attempt %d reads %s rows", j.Try(), rows)
	}
}

func TestAJobThatHasDroppedItsPinPassesOverTheCommandsThatBeganAfterThatPin(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	earlier := n.Ledger.NewRun(ctx, "t")
	j, _ := n.run("FROM t, u")
	n.tellRecent(earlier)
	between := n.laterRun(10)
	first := n.drive(j)
	j = n.until(j, "it starts again", func(j ledger.Job) bool { return j.Try() == 2 })
	first.cancel()
	n.tellRecent(between)
	n.drive(j)
	if j, _ = n.finalInput(j); j.Try() != 2 {
		t.Errorf("the job is at attempt %d", j.Try())
	}
	if again := sure(j.Retry("a", "nonce", n.Ledger.Now())); again.NoticesDue != 0 {
		t.Error("`braid retry` would pass over the loads that began before it")
	}
}
