package driver

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

func TestALoadThatFailsWhileAJobWaitsForASiteDropsItsPin(t *testing.T) {
	n, ctx := newNight(t, "b/0"), t.Context()
	n.expect("a", "b")
	j, _ := n.run("FROM t, u")
	n.awaitAnswer(n.drive(j), "a")
	sure(n.Ledger.Announce(ctx, tabledb.Notice{
		Run: tabledb.Run{Announcement: n.Ledger.NewRun(ctx, "t")}, Table: "t", Loader: "a/0", Stage: tabledb.GaveUp,
		Found: []tabledb.Finding{{Unsearched: []tabledb.Unsearched{{}}}},
	}))
	n.answer("b/0")
	j = n.until(j, "its pin is dropped or final", func(j ledger.Job) bool { return !j.Provisional })
	if j.State != ledger.Waiting || len(j.Kept)+len(j.Warnings) > 0 {
		t.Errorf("the job is %s, keeps %v and warns of %q", j.State, j.Kept, j.Warnings)
	}
}

func TestAJobThatHasDroppedItsPinAsksItsSitesAgain(t *testing.T) {
	n := newNight(t)
	j, _ := n.run("FROM t, u")
	n.tellLate(n.Ledger.NewRun(t.Context(), "t"), tabledb.Loaded)
	first := n.drive(j)
	j = n.until(j, "it starts again", func(j ledger.Job) bool { return j.Try() == 2 })
	first.cancel()
	if asked := n.drive(j).inquiry.sites; !slices.Contains(asked, "a") {
		t.Errorf("it asks %v", asked)
	}
	if j, _ = n.finalInput(j); j.Try() != 2 {
		t.Errorf("one notice has led to attempt %d", j.Try())
	}
}

func TestAJobStopsAskingAgainIfItsPinsAreAlwaysDropped(t *testing.T) {
	n, ctx := newNight(t), t.Context()
	j, tables := n.run("FROM t, u")
	for len(j.Heard) == 0 {
		if j.Try() > 20 {
			t.Fatal("the job still forgets its answers")
		}
		j = sure(n.Ledger.StartOver(ctx, j.Attempt, j.Epoch, ledger.Restart{Heard: []piece.Site{"a"}}))
		for i := range tables {
			tables[i] = sure(n.Ledger.Table(ctx, tables[i].Name))
		}
		j = sure(n.Ledger.Pin(ctx, j.Attempt, j.Epoch, tables))
	}
}
