package ledger_test

import (
	"context"
	"testing"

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
	f.prepare(sitelog.Epoch{Number: 1}) // after a restore
	f.same(len(f.tail("a").Owed.Partitions), 0)

	lost := sitelog.Epoch{Number: 2, MayLack: true}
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
	safe := confirm("y")
	f.dropRows(tabledb.Selection{Partition: "day=1"})
	confirm("x")

	restored := ledgertest.Open(restore(), f.Self, f.Files, 2)
	log := sitelog.New(f.Log.Log.Store, &restored.TableDB)
	ok(0, sitelog.Preparation{Log: log, Epoch: sitelog.Epoch{LedgerEra: 1}}.Run(f.ctx))
	ok(0, log.Publisher.Flush(f.ctx, idOfT()))
	loads := ok(restored.Table(f.ctx, "t")).Loads
	f.same([]any{len(loads), loads[len(loads)-1].ID}, []any{2, safe})
	f.same(ok(log.Read(f.ctx, idOfT())).Owed.Partitions, []string{"day=1"}) // by its time, that load came after the restore
}
