package ledger_test

import (
	"context"
	"errors"
	"io"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

// takeBackup runs meanwhile after the backup has been begun and listed, and before its copy is fixed.
func (f fixture) takeBackup(meanwhile func() error) (piece.Owner, error) {
	id := ledger.NewBackupID()
	return id, ledger.BackupsOf(f.Ledger).Take(f.ctx, id, io.Discard, func(_ context.Context, to io.Writer) error {
		if err := meanwhile(); err != nil {
			return err
		}
		return errOf(io.WriteString(to, "the copy"))
	})
}

func nothingMeanwhile() error { return nil }

func (f fixture) saveBackup() {
	f.is(ledger.BackupsOf(f.Ledger).Saved(f.ctx, ok(f.takeBackup(nothingMeanwhile))), nil)
}

func (f fixture) keepsFile(owner piece.Owner, file piece.Hash) bool {
	return ok(f.Fate(f.ctx, owner)).Keeps(file)
}

func (f fixture) dropRowsOf(table, partition string) {
	ok(f.DropAsOf(f.ctx, table, tabledb.Selection{Partition: partition}, 0))
}

func TestTheNewestBackupHoldsJustTheFilesThatItNames(t *testing.T) {
	f := setUp(t)
	before, whole := f.load("before", "a", file{"b", ""}), f.load("whole", "a", file{"w", ""})
	partly := f.load("partly", "a", file{"x", "day=1"}, file{"y", "day=2"})
	output := ok(f.publish(f.submit("first", "")))
	f.dropRowsOf("before", "")
	f.saveBackup()
	f.same(ok(f.Fate(f.ctx, partly.ID)).Hold, ledger.Hold{})

	after := f.load("after", "a", file{"a", ""})
	f.dropRowsOf("after", "")
	f.dropRowsOf("whole", "")
	f.dropRowsOf("partly", "day=1")
	ok(f.DropOutput(f.ctx, output.ID, "unwanted"))
	f.is(f.Forget(f.ctx, output.Attempt), nil)
	ok(f.Tidy(f.ctx))
	kept := func() []bool {
		return []bool{f.keepsFile(whole.ID, splitOf("w")), f.keepsFile(partly.ID, splitOf("x")), f.keepsFile(output.Attempt, hash("part0"))}
	}
	f.same(kept(), []bool{true, true, true})
	f.same([]bool{f.keepsFile(before.ID, splitOf("b")), f.keepsFile(after.ID, splitOf("a"))}, []bool{false, false})
	hold := ok(f.Fate(f.ctx, whole.ID)).Hold
	f.same(ok(ledger.HoldsEnded(f.ctx, f.Ledger))(hold), false)

	// Neither a backup that fails nor one that its client never saves takes the place of the last.
	broken := errors.New("the connection broke")
	f.is(errOf(f.takeBackup(func() error { return broken })), broken)
	ok(f.takeBackup(nothingMeanwhile))
	f.same(kept(), []bool{true, true, true})
	f.same(f.keepsFile(after.ID, splitOf("a")), false)

	blobs := f.blobs()
	f.saveBackup()
	f.same(ok(ledger.HoldsEnded(f.ctx, f.Ledger))(hold), true)
	f.same(append(kept(), f.keepsFile(partly.ID, splitOf("y"))), []bool{false, false, false, true})
	ok(f.Tidy(f.ctx))
	f.same(f.blobs(), blobs-1) // one list has come, and two have gone
}

func TestABackupThatALaterOneHasOvertakenIsNotSaved(t *testing.T) {
	f := setUp(t)
	slow := ok(f.takeBackup(nothingMeanwhile))
	f.saveBackup()
	f.is(ledger.BackupsOf(f.Ledger).Saved(f.ctx, slow), core.ErrNotFound)
}

func TestASiteKnowsWhenItHasLostFilesThatOnlyABackupNames(t *testing.T) {
	f := setUp(t)
	output := ok(f.publish(f.submit("first", "")))
	f.saveBackup()
	later, files := ok(f.publish(f.submit("second", ""))), output.Output.FilesAt("a")
	lost := func(stock map[piece.Owner]int) int { return ok(ledger.BackupsOf(f.Ledger).LostHere(f.ctx, stock)) }
	f.same(lost(nil), 0) // it will be repaired
	ok(f.DropOutput(f.ctx, output.ID, "unwanted"))
	f.same(lost(map[piece.Owner]int{output.Attempt: files}), 0)
	f.same(lost(map[piece.Owner]int{output.Attempt: files - 1, later.Attempt: files}), 1)
	f.saveBackup()
	f.same(lost(nil), 0)
}

func TestABackupHoldsWhatCameAndWentWhileItWasTaken(t *testing.T) {
	f := setUp(t)
	var load tabledb.Load
	var output ledger.Job
	kept := func() []bool {
		return []bool{f.keepsFile(load.ID, splitOf("x")), f.keepsFile(output.Attempt, hash("part0"))}
	}
	var meanwhile []bool
	ok(f.takeBackup(func() error {
		load, output = f.load("t", "a", file{"x", ""}), ok(f.publish(f.submit("brief", "")))
		f.dropRowsOf("t", "")
		ok(f.DropOutput(f.ctx, output.ID, "unwanted"))
		meanwhile = kept()
		return errors.Join(f.Forget(f.ctx, output.Attempt), errOf(f.Tidy(f.ctx)))
	}))
	f.same(append(meanwhile, kept()...), []bool{true, true, true, true})
}

func TestABackupHoldsTheDroppedRowsThatOneOfItsJobsHasPinned(t *testing.T) {
	f := setUp(t)
	load := f.load("t", "a", file{"x", "day=1"}, file{"y", "day=2"})
	reader := f.submit("reader", "", "t")
	f.dropRowsOf("t", "day=1")
	f.saveBackup()
	ok(f.publish(reader))
	f.same(f.keepsFile(load.ID, splitOf("x")), true)
}

func TestABackupsHoldEndsWithItsAge(t *testing.T) {
	f := setUp(t)
	load, backups := f.load("t", "a", file{"x", ""}), ledger.BackupsOf(f.Ledger)
	f.saveBackup()
	f.dropRowsOf("t", "")
	taken, _, err := backups.Newest(f.ctx)
	f.is(err, nil)
	for i, now := range []time.Time{{}, taken.Add(59 * time.Minute), taken.Add(time.Hour)} { // at first the clocks do not agree
		f.is(backups.Expire(f.ctx, now, time.Hour), nil)
		newest, holds, err := backups.Newest(f.ctx)
		f.same([]any{f.keepsFile(load.ID, splitOf("x")), holds, newest, err}, []any{i < 2, i < 2, taken, nil})
	}
}

func TestABackupWhoseNodeStallsStopsDeletionsOnlyForMinutes(t *testing.T) {
	f := setUp(t)
	load := f.load("t", "a", file{"x", ""})
	f.dropRowsOf("t", "")
	var kept bool
	_, err := f.takeBackup(func() error {
		err := ledger.BackupsOf(f.Ledger).Expire(f.ctx, time.Now().Add(time.Hour), 24*time.Hour)
		kept = f.keepsFile(load.ID, splitOf("x"))
		return err
	})
	f.is(err, core.ErrUnavailable)
	f.same(kept, false)
}

func TestARestoredBackupHoldsItsFilesUntilTheNextIsSaved(t *testing.T) {
	t.Parallel()
	member, identity, disks := ledgertest.Client(t), ok(ok(pki.NewAuthority()).Issue("a/0")), new(ledgertest.Disks)
	f := fixture{Ledger: ledgertest.Open(member, identity, disks.At("a"), 2), t: t, ctx: t.Context()}
	output, restored := ok(f.publish(f.submit("first", ""))), f
	ok(f.takeBackup(func() error {
		restored.Ledger = ledgertest.Open(ledgertest.Backup(t, member)(), identity, disks.At("a"), 2)
		return nil
	}))
	later := ok(restored.publish(restored.submit("second", "")))
	ok(restored.DropOutput(f.ctx, output.ID, "unwanted"))
	ok(restored.DropOutput(f.ctx, later.ID, "unwanted"))
	f.is(ledger.BackupsOf(restored.Ledger).Expire(f.ctx, time.Now().Add(72*time.Hour), 8*24*time.Hour), nil)
	f.same([]bool{restored.keepsFile(output.Attempt, hash("part0")), restored.keepsFile(later.Attempt, hash("part0"))}, []bool{true, false})
	restored.saveBackup()
	f.same(restored.keepsFile(output.Attempt, hash("part0")), false)
}

func TestNoFileIsDeletedUntilTheSecondSiteKnowsThatItsOwnerIsDead(t *testing.T) {
	t.Parallel()
	voters := lopsided{ledgertest.Client(t), make(chan struct{})}
	l := ledger.New(voters, ok(ok(pki.NewAuthority()).Issue("a/0")), new(ledgertest.Disks).At("a"), func() int { return 2 })
	l.Log = sitelog.New(kv.Store{Voters: lopsided{client: ledgertest.Client(t)}, Node: l.Self.Node}, &l.TableDB)
	sites := &siteSet{leads: map[piece.Site]ledgertest.Loader{}, ctx: t.Context(), connect: func(*clientv3.Client, piece.Site) *ledger.Ledger { return l }}
	f := fixture{Ledger: l, t: t, ctx: t.Context(), at: func(piece.Site) *ledger.Ledger { return l }, sites: sites}
	load, output := f.load("t", "a", file{"x", "day=1"}, file{"y", "day=2"}), ok(f.publish(f.submit("first", "")))
	f.dropRowsOf("t", "day=1")
	ok(f.DropOutput(f.ctx, output.ID, "unwanted"))
	kept := func() []bool {
		return []bool{f.keepsFile(load.ID, splitOf("x")), f.keepsFile(output.Attempt, hash("part0"))}
	}
	f.same(kept(), []bool{true, true})
	hold := ok(f.Fate(f.ctx, load.ID)).Hold

	close(voters.caughtUp)
	f.same(ok(ledger.HoldsEnded(f.ctx, l))(hold), true)
	f.same(kept(), []bool{false, false})
}
