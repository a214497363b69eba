package ledger_test

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

// prepare does what a node of site a does before it uses its log, and publishes the result.
func (f fixture) prepare(epoch sitelog.Epoch, kept ...tabledb.Notice) {
	notices := func(context.Context) ([]tabledb.Notice, error) { return kept, nil }
	ok(0, sitelog.Preparation{Log: f.site("a").Log, Epoch: epoch, KeptNotices: notices}.Run(f.ctx))
	ok(0, f.Log.Publisher.Flush(f.ctx, idOfT()))
}

func TestALogThatMayHaveLostWritesOwesEachGrantedTableOnce(t *testing.T) {
	f := setUp(t)
	f.prepare(sitelog.Epoch{})
	f.load("t", "a", file{"x", "day=1"})
	f.load("other", "b", file{"y", "day=1"})
	f.prepare(sitelog.Epoch{LedgerEra: 1}) // after a restore
	f.same(len(f.tail("a").Owed.Partitions), 0)

	lost := sitelog.Epoch{Number: 2, LedgerEra: 2}
	f.prepare(lost)
	f.same(ok(f.Table(f.ctx, "t")).Failures("a")[0].Partitions, []string{""})
	f.same(ok(f.Log.Read(f.ctx, tabledb.TableID("other"))).Name, "")
	f.load("t", "a", file{"z", "day=1"})
	f.same(f.tail("a").Owed.Partitions, []string{""})
	f.same(len(f.tail("a").Owed.Partitions), 1)

	ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{}))
	f.prepare(lost) // as a node does that has just started
	f.same(len(f.tail("a").Owed.Partitions), 0)
}

func TestAnEarlierReleasesNoticesLeaveTheirDebts(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	notice := func(id piece.Owner, stage tabledb.Stage, partition string) tabledb.Notice {
		found := []tabledb.Finding{{Partition: partition, Listed: []tabledb.FoundFile{{Path: 1}}}}
		return tabledb.Notice{Run: tabledb.Run{Announcement: id}, Table: "t", Loader: "a/0", Stage: stage, Found: found}
	}
	failed, ended := tabledb.LoadID(idOfT(), 1), tabledb.LoadID(idOfT(), 1)
	f.forge("gone/"+string(ended), kv.Content(kv.Encode(true)))
	f.prepare(sitelog.Epoch{}, notice(failed, tabledb.Found, "day=2"), notice(failed, tabledb.GaveUp, "day=2"), notice(ended, tabledb.GaveUp, "day=3"))
	f.same(f.owed("a"), "[day=2]")
	f.same(len(f.loading()), 0)
}

// The file x was dropped after the backup and loaded again, so the restored ledger and the log both have it.
func TestARestoreKeepsOnlyTheLoadsThatCannotDoubleAFile(t *testing.T) {
	f := setUp(t)
	f.prepare(sitelog.Epoch{})
	f.load("t", "a", file{"x", "day=1"})
	restore := ledgertest.Backup(t, ok(f.Voters.Pick(f.ctx)))
	confirm := func(name string) piece.Owner {
		begun := ok(f.begin("t", "a", file{name, "day=1"}))
		listed := ok(f.Lists().Write(f.ctx, begun.ID, numbers, nil, []piece.Split{{File: piece.File{Size: 1}, Rows: 1, Partition: "day=1"}}))
		return ok(f.Log.CommitListed(f.ctx, begun, listed)).ID
	}
	confirm("y")
	f.dropRows(tabledb.Selection{Partition: "day=1"})
	confirm("x")
	ok(f.commit(ok(f.begin("t", "a", file{"z", "day=2"})), numbers))

	restored := ledgertest.Open(restore(), f.Self, f.Files, 2)
	log := sitelog.New(f.Log.Log.Store, &restored.TableDB)
	ok(0, sitelog.Preparation{Log: log, Epoch: sitelog.Epoch{LedgerEra: 1}}.Run(f.ctx))
	ok(0, log.Publisher.Flush(f.ctx, idOfT()))
	f.same(len(ok(restored.Table(f.ctx, "t")).Loads), 1) // y was dropped, and its files may be gone
	f.same(ok(log.Read(f.ctx, idOfT())).Owed.Partitions, []string{"day=1", "day=2"})
	f.same(ok(log.Read(f.ctx, idOfT())).Owed.Owing[0].Files, 1) // the table has x again
}

// Retention has the site sum up its receipts, as their age or their number would.
func TestARestoreOwesOldLoadsByTheirPartitions(t *testing.T) {
	f := setUp(t)
	f.prepare(sitelog.Epoch{})
	f.load("t", "a", file{"saved", "day=2024-01-01"})
	restore := ledgertest.Backup(t, ok(f.Voters.Pick(f.ctx)))
	f.load("t", "a", file{"summed up", "day=2024-01-02"})
	f.load("t", "a", file{"recent", "day=2024-01-09"})
	ok(0, f.Retain(f.ctx, "t", 3, true))
	ok(f.Expire(f.ctx, time.Date(2024, 1, 10, 1, 0, 0, 0, time.UTC)))
	f.trimLogs()
	ok(0, f.tidyLogs("t", time.Time{}))

	log := sitelog.New(f.Log.Log.Store, &ledgertest.Open(restore(), f.Self, f.Files, 2).TableDB)
	ok(0, sitelog.Preparation{Log: log, Epoch: sitelog.Epoch{LedgerEra: 1}}.Run(f.ctx))
	var owed []string
	for _, o := range ok(log.Read(f.ctx, idOfT())).Owed.Owing {
		owed = append(owed, fmt.Sprint(o.Partition, ": ", o.Files))
	}
	f.same(slices.Sorted(slices.Values(owed)), []string{"day=2024-01-02: 0", "day=2024-01-09: 1"})
}

func TestARestoreOwesAllPartitionsForLoadsOfAnEarlierRelease(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"saved", "day=1"})
	restore := ledgertest.Backup(t, ok(f.Voters.Pick(f.ctx)))
	f.load("t", "a", file{"later", "day=2"})
	f.trimLogs()
	ok(f.kv.Delete(f.ctx, "~log/a/receipt/", clientv3.WithPrefix()))
	f.prepare(sitelog.Epoch{})

	log := sitelog.New(f.Log.Log.Store, &ledgertest.Open(restore(), f.Self, f.Files, 2).TableDB)
	ok(0, sitelog.Preparation{Log: log, Epoch: sitelog.Epoch{LedgerEra: 1}}.Run(f.ctx))
	f.same(len(ok(log.Read(f.ctx, idOfT())).Owed.Partitions), 1)
}

func TestASiteRemembersThatItWasDarkUntilItsFailedFirstLoadIsPublished(t *testing.T) {
	f := setUp(t)
	ok(0, f.Log.AbandonLoad(f.ctx, ok(f.Log.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{at(1, "day=1", "x")}})).ID))
	watcher, looks := f.at("a").Log, make(chan bool)
	watcher.InReach = func() bool {
		select {
		case looks <- true:
		case <-f.ctx.Done():
		}
		return true
	}
	go watcher.WatchReach(f.ctx)
	unanswered, cancel := context.WithCancel(f.ctx)
	cancel()
	for _, hides := range []bool{true, false} {
		_, _ = <-looks, <-looks // so that one whole look lies between
		f.same(watcher.MayHideFailures(unanswered), hides)
		ok(0, f.Log.Publisher.Flush(f.ctx, idOfT()))
	}
}

func TestARestoreKeepsLoadsThatOnlyOtherLoadsCameBefore(t *testing.T) {
	f := setUp(t)
	f.prepare(sitelog.Epoch{})
	f.load("t", "a", file{"saved", "day=1"})
	restore := ledgertest.Backup(t, ok(f.Voters.Pick(f.ctx)))
	f.load("t", "a", file{"published", "day=1"})
	f.confirm("a", plainly, at(1, "day=1", "in the tail"))

	restored := ledgertest.Open(restore(), f.Self, f.Files, 2)
	log := sitelog.New(f.Log.Log.Store, &restored.TableDB)
	ok(0, sitelog.Preparation{Log: log, Epoch: sitelog.Epoch{LedgerEra: 1}}.Run(f.ctx))
	ok(0, log.Publisher.Flush(f.ctx, idOfT()))
	f.same([]any{rowsOf(ok(restored.Table(f.ctx, "t"))), ok(log.Read(f.ctx, idOfT())).Owed.Partitions}, "[3 []]")
}

func TestARestoresDebtIsPaidOnlyByALoadWithTheSameFlag(t *testing.T) {
	saved, next := at(1, "day=1", "x"), at(2, "day=2", "x")
	for name, c := range map[string]struct {
		intent tabledb.Intent
		source tabledb.Source
	}{"--append": {tabledb.Intent{Append: true}, next}, "--replace": {tabledb.Intent{Replace: []string{"day=1"}, Options: "--null 9"}, saved}} {
		t.Run(name, func(t *testing.T) {
			f := setUp(t)
			f.prepare(sitelog.Epoch{})
			f.add("a", plainly, saved)
			restore := ledgertest.Backup(t, ok(f.Voters.Pick(f.ctx)))
			f.add("a", c.intent, c.source)
			f.trimLogs()

			log := sitelog.New(f.Log.Log.Store, &ledgertest.Open(restore(), f.Self, f.Files, 2).TableDB)
			ok(0, sitelog.Preparation{Log: log, Epoch: sitelog.Epoch{LedgerEra: 1}}.Run(f.ctx))
			succeed := func(run tabledb.Run) []tabledb.Owing {
				run.Announcement = ok(log.NewRun(f.ctx, "t", false))
				listed := []tabledb.FoundFile{{Path: c.source.Fingerprint.Paths[0], Content: c.source.Fingerprint.Content}}
				found := []tabledb.Finding{{Partition: c.source.Partition, Listed: listed}}
				ok(log.Announce(f.ctx, tabledb.Notice{Run: run, Table: "t", Loader: "a/0", Stage: tabledb.Loaded, Found: found}))
				return ok(log.Read(f.ctx, idOfT())).Owed.Owing
			}
			_, _ = log.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{c.source}}) // it is refused, or passed over
			if !c.intent.Append {
				succeed(tabledb.Run{})
			}
			owing := ok(log.Read(f.ctx, idOfT())).Owed.Owing
			f.same(len(owing) == 1 && strings.HasSuffix(owing[0].Why, name), true)
			f.same(len(succeed(tabledb.Run{Appends: c.intent.Append, Replaces: !c.intent.Append})), 0)
		})
	}
}

func TestALoadThatIsRedoneBetweenTwoRestoresCountsOnce(t *testing.T) {
	m := newLogModel(t, 0)
	s := m.sites[0]
	m.loadNew(s)
	m.backUp(s)
	m.loadNew(s)
	m.trim(s)
	m.backUp(s)
	for _, backup := range m.backups {
		m.ledger, m.era = backup(), m.era+1
		m.start(s)
		m.check(s)
		m.load(s, m.files)
		m.check(s)
	}
}
