package voter

import (
	"bytes"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/piece"
	"braid/internal/pki"
)

// restoredEarlier makes the last restore seem older than it is.
type restoredEarlier struct {
	ledger.Voters
	by time.Duration
}

func (r restoredEarlier) Restored() time.Time { return r.Voters.Restored().Add(-r.by) }

func TestWhatANewerCopyMayNameIsKeptForADayAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0")
	identity := must(must(pki.NewAuthority()).Issue("a/0"))
	book := func(later time.Duration) *ledger.Ledger {
		return ledger.New(restoredEarlier{c.voters["a/0"].finder, later}, identity, new(ledgertest.Disks).At("a"), func() int { return 1 })
	}
	submit := func(request string) piece.Owner {
		return must(book(0).Submit(c.ctx, ledger.Spec{RequestID: request, User: "ada", SQL: "SELECT 1", Now: time.Now()}, "a", nil, false)).Attempt
	}
	job := submit("open")
	load := must(book(0).BeginLoad(c.ctx, "t", "a/0", ledger.Offer{Sources: []ledger.Source{{ID: piece.Name("x")}}})).ID
	move := must(book(0).BeginEmpty(c.ctx, "t", "a/0"))
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	forgotten := submit("nightly")
	c.kill("a/0")
	c.check(Restore(c.data("a/0"), "", "a/0", &backup))
	c.start("a/0")

	again := submit("nightly")
	must(book(0).Cancel(c.ctx, job, "late"))
	must(book(0).Cancel(c.ctx, again, "unwanted"))
	c.check(book(0).AbandonLoad(c.ctx, load))
	c.check(book(0).AbandonLoad(c.ctx, move))
	for owner, spared := range map[piece.Owner]bool{job: true, load: true, move: true, forgotten: true, again: false} {
		for later, want := range map[time.Duration]bool{0: spared, 23 * time.Hour: spared, 25 * time.Hour: false, -1000 * time.Hour: false} {
			if fate := must(book(later).Fate(c.ctx, owner)); fate.Life != ledger.Dead || fate.Keeps(piece.Hash{}) != want {
				t.Errorf("%v after the restore, %s should be dead, with its files kept: %v; got %+v", later, owner, want, fate)
			}
		}
	}
}

func TestTheDayAfterARestoreIsCountedByEachNodesOwnClock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a/0")
	c.memo = true
	c.start("a/0")
	c.write("a/0", "saved")
	if since := time.Since(c.voters["a/0"].Restored()); since < 48*time.Hour {
		t.Errorf("a ledger that was never restored says that it was, %v ago", since)
	}
	c.kill("a/0")
	c.restoreAhead("a/0")
	c.start("a/0")
	if since := time.Since(c.voters["a/0"].Restored()); since.Abs() > time.Hour {
		t.Errorf("the restore, under a clock that was ahead, seems to have been %v ago", since)
	}
}

func TestARestoreAfterOneUnderAClockThatWasFarAheadStillSparesFiles(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a/0")
	c.memo = true
	c.start("a/0")
	c.write("a/0", "saved")
	identity := must(must(pki.NewAuthority()).Issue("a/0"))
	book := func() *ledger.Ledger {
		return ledger.New(c.voters["a/0"].finder, identity, new(ledgertest.Disks).At("a"), func() int { return 1 })
	}
	load := must(book().BeginLoad(c.ctx, "t", "a/0", ledger.Offer{Sources: []ledger.Source{{ID: piece.Name("x")}}})).ID
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	c.kill("a/0")
	memoDir, lastWeek := filepath.Dir(c.data("a/0")), time.Now().AddDate(0, 0, -7)
	c.check(os.WriteFile(filepath.Join(memoDir, eraFile), strconv.AppendInt(nil, time.Now().AddDate(1, 0, 0).Unix()/60, 10), 0o600))
	c.check(os.Chtimes(filepath.Join(memoDir, eraFile), lastWeek, lastWeek))
	c.check(Restore(c.data("a/0"), memoDir, "a/0", &backup))
	c.start("a/0")
	c.check(book().AbandonLoad(c.ctx, load))
	if !must(book().Fate(c.ctx, load)).Keeps(piece.Hash{}) {
		t.Error("the files of a load that a newer copy may name can be deleted at once")
	}
}
