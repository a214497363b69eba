package voter

import (
	"bytes"
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"strconv"
	"testing"
	"testing/synctest"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

// restoredEarlier makes the last restore seem older than it is.
type restoredEarlier struct {
	core.Voters
	by time.Duration
}

func (r restoredEarlier) GraceLeft() time.Duration { return max(0, r.Voters.GraceLeft()-r.by) }

// withLog gives a handle a site's log that no restore touches.
func withLog(l *ledger.Ledger, log *clientv3.Client) *ledger.Ledger {
	l.Log = sitelog.New(ledgertest.Open(log, l.Self, nil, 1).Store, &l.TableDB)
	return l
}

func TestWhatANewerCopyMayNameIsKeptForADayAfterARestore(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0")
	identity := must(must(pki.NewAuthority()).Issue("a/0"))
	log := ledgertest.Client(t)
	book := func(later time.Duration) *ledger.Ledger {
		return withLog(ledger.New(restoredEarlier{c.voters["a/0"].finder, later}, identity, new(ledgertest.Disks).At("a"), func() int { return 1 }), log)
	}
	submit := func(request string) piece.Owner {
		return must(book(0).Submit(c.ctx, ledger.Spec{RequestID: request, User: "ada", SQL: "SELECT 1", Now: time.Now()}, "a", nil, false)).Attempt
	}
	job := submit("open")
	load := must(book(0).Log.BeginLoad(c.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("x")}}})).ID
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
	c.check(book(0).Log.AbandonLoad(c.ctx, load))
	c.check(book(0).AbandonLoad(c.ctx, move))
	for owner, spared := range map[piece.Owner]bool{job: true, load: true, move: true, forgotten: true, again: false} {
		for later, want := range map[time.Duration]bool{0: spared, 23 * time.Hour: spared, 25 * time.Hour: false} {
			if fate := must(book(later).Fate(c.ctx, owner)); fate.Life != ledger.Dead || fate.Keeps(piece.Hash{}) != want {
				t.Errorf("%v after the restore, %s should be dead, with its files kept: %v; got %+v", later, owner, want, fate)
			}
		}
	}
}

func TestAnUnknownAttemptIsDisownedOnlyByTheLedgerThatItWasSubmittedTo(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0")
	identity := must(must(pki.NewAuthority()).Issue("a/0"))
	book := func() *ledger.Ledger {
		return ledger.New(c.voters["a/0"].finder, identity, new(ledgertest.Disks).At("a"), func() int { return 1 })
	}
	// A submission that has consulted a definition which is not there begins ahead, and is never recorded.
	begin := func(request string, consulted ...ledger.Use) (attempt piece.Owner) {
		spec := ledger.Spec{RequestID: request, User: "ada", SQL: "SELECT 1", Now: time.Now(), Consulted: consulted}
		if _, err := book().Submit(c.ctx, spec, "a", nil, true, func(j ledger.Job) { attempt = j.Attempt }); (err != nil) != (consulted != nil) {
			t.Fatalf("submit %s: %v", request, err)
		}
		return attempt
	}
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	forgotten := begin("nightly")
	c.kill("a/0")
	c.check(Restore(c.data("a/0"), "", "a/0", &backup))
	c.start("a/0")

	c.write("a/0", "restored")
	unrecorded := begin("refused", ledger.Use{Revision: 1})
	for attempt, want := range map[piece.Owner]ledger.Life{forgotten: ledger.Unknown, unrecorded: ledger.Dead} {
		c.check(ledger.Disown(c.ctx, book(), attempt))
		if life := must(book().Fate(c.ctx, attempt)).Life; life != want {
			t.Errorf("the life of %s is %v, and should be %v", attempt, life, want)
		}
	}
}

func TestTheDayAfterARestoreIsCountedByEachNodesOwnClock(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a/0")
	c.memo = true
	c.start("a/0")
	c.write("a/0", "saved")
	if left := c.voters["a/0"].GraceLeft(); left != 0 {
		t.Errorf("a ledger that was never restored spares files for %v", left)
	}
	c.kill("a/0")
	c.restoreAhead("a/0")
	c.start("a/0")
	if left := c.voters["a/0"].GraceLeft(); left < 23*time.Hour || left > 24*time.Hour {
		t.Errorf("after a restore under a clock that was ahead, files are spared for %v", left)
	}
}

func TestARestoreAfterOneUnderAClockThatWasFarAheadStillSparesFiles(t *testing.T) {
	t.Parallel()
	c := newCluster(t, "a/0")
	c.memo = true
	c.start("a/0")
	c.write("a/0", "saved")
	identity := must(must(pki.NewAuthority()).Issue("a/0"))
	log := ledgertest.Client(t)
	book := func() *ledger.Ledger {
		return withLog(ledger.New(c.voters["a/0"].finder, identity, new(ledgertest.Disks).At("a"), func() int { return 1 }), log)
	}
	load := must(book().Log.BeginLoad(c.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("x")}}})).ID
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	c.kill("a/0")
	memoDir, lastWeek := filepath.Dir(c.data("a/0")), time.Now().AddDate(0, 0, -7)
	c.check(os.WriteFile(filepath.Join(memoDir, eraFile), strconv.AppendInt(nil, time.Now().AddDate(1, 0, 0).Unix()/60, 10), 0o600))
	c.check(os.Chtimes(filepath.Join(memoDir, eraFile), lastWeek, lastWeek))
	c.check(Restore(c.data("a/0"), memoDir, "a/0", &backup))
	c.start("a/0")
	c.check(book().Log.AbandonLoad(c.ctx, load))
	if !must(book().Fate(c.ctx, load)).Keeps(piece.Hash{}) {
		t.Error("the files of a load that a newer copy may name can be deleted at once")
	}
}

// The disk is also just what a release without graceFile leaves.
func TestAClockThatIsSetForwardAfterARestoreTakesNoneOfTheDay(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCluster(t, "a/0")
	c.memo = true
	c.start("a/0")
	c.write("a/0", "saved")
	identity := must(must(pki.NewAuthority()).Issue("a/0"))
	log := ledgertest.Client(t)
	book := func() *ledger.Ledger {
		return withLog(ledger.New(c.voters["a/0"].finder, identity, new(ledgertest.Disks).At("a"), func() int { return 1 }), log)
	}
	load := must(book().Log.BeginLoad(c.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("x")}}})).ID
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	c.kill("a/0")
	memoDir, behind := filepath.Dir(c.data("a/0")), time.Now().Add(-48*time.Hour)
	c.check(Restore(c.data("a/0"), memoDir, "a/0", &backup))

	// These are all the times that a restore and a start leave on the disk, under a clock that is two days behind.
	seat, memberList, err := readSeat(c.data("a/0"), "a/0")
	c.check(err)
	memberList.Era = uint64(behind.Unix() / 60)
	c.check(writeSeat(c.data("a/0"), seat, memberList))
	c.check(os.WriteFile(filepath.Join(memoDir, eraFile), strconv.AppendUint(nil, memberList.Era, 10), 0o600))
	c.check(os.Chtimes(filepath.Join(memoDir, eraFile), behind, behind))

	c.start("a/0")
	c.check(book().Log.AbandonLoad(c.ctx, load))
	if !must(book().Fate(c.ctx, load)).Keeps(piece.Hash{}) {
		t.Error("the files of a load that a newer copy may name can be deleted at once")
	}
}

func TestTheDayAfterARestoreIsTheSumOfANodesRunningTimes(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	first := Origin{Era: 100, RestoredAt: "a/0"}
	for name, next := range map[string]struct {
		origin Origin
		file   string // which takes the place of what the node saved
		left   time.Duration
	}{
		"a restart":                  {origin: first},
		"a later restore":            {origin: Origin{Era: 101, RestoredAt: "a/0"}, left: 23 * time.Hour},
		"a restore of the same era":  {origin: Origin{Era: 100, RestoredAt: "b/0"}, left: 23 * time.Hour},
		"a torn file":                {origin: first, file: `{"version":1,"era":100,"restored_at":"a/0","seconds":86`, left: 23 * time.Hour},
		"a file of another version":  {origin: first, file: `{"version":2,"era":100,"restored_at":"a/0","seconds":3600}`, left: 23 * time.Hour},
		"a sample of this version's": {origin: first, file: `{"version":1,"era":100,"restored_at":"a/0","seconds":3600}`, left: 22 * time.Hour},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				dir := t.TempDir()
				// run is one process of a node. It then stays down for a week, which must not count.
				run := func(origin Origin, d, want time.Duration) {
					t.Helper()
					g := &grace{memoDir: dir}
					ctx, cancel := context.WithTimeout(t.Context(), d+time.Second)
					defer cancel()
					g.keep(ctx, func() Origin { return origin }, slog.New(slog.NewTextHandler(t.Output(), nil)))
					if left := g.left(origin); left != max(0, want-time.Second) {
						t.Errorf("after a run of %v, %v is left, not %v", d, left, want)
					}
					time.Sleep(7 * 24 * time.Hour)
				}
				if next.file == "" {
					run(first, 20*time.Hour, 4*time.Hour)
					run(first, 3*time.Hour, time.Hour)
					run(first, time.Hour, 0)
				} else if err := os.WriteFile(filepath.Join(dir, graceFile), []byte(next.file), 0o600); err != nil {
					t.Fatal(err)
				}
				run(next.origin, time.Hour, next.left)
			})
		})
	}
}
