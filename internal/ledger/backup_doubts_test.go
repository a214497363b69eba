package ledger_test

import (
	"context"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/ledgertest"
)

// ownCopy are the voters of a ledger that `braid restore --own-copy` has made.
type ownCopy struct{ lopsided }

func (ownCopy) Lopsided() bool    { return false }
func (ownCopy) FromOwnCopy() bool { return true }

func TestAnUnfinishedBackupCountsAsSavedOnlyIfItWasRestored(t *testing.T) {
	t.Parallel()
	member, identity, files := ledgertest.Client(t), ok(ok(pki.NewAuthority()).Issue("a/0")), new(ledgertest.Disks).At("a")
	f := fixture{Ledger: ledgertest.Open(member, identity, files, 2), t: t, ctx: t.Context()}
	var voters ownCopy
	ok(f.takeBackup(func() error {
		voters = ownCopy{lopsided{ledgertest.Backup(t, member)(), nil}}
		return nil
	}))
	fromOwn := ledger.BackupsOf(ledger.New(voters, identity, files, func() int { return 2 }))
	isNewest := func(backups ledger.Backups) bool {
		f.is(backups.Expire(f.ctx, time.Now(), time.Hour), nil)
		_, holds, err := backups.Newest(f.ctx)
		return ok(holds, err)
	}
	f.same(isNewest(fromOwn), false)
	f.same(isNewest(ledger.BackupsOf(ledgertest.Open(ok(voters.Pick(f.ctx)), identity, files, 2))), true)
	f.same(isNewest(fromOwn), true) // as after a second restore
}

func TestABackupGoesByTheTimeThatMostClocksHave(t *testing.T) {
	f := setUp(t)
	f.CompareClockBy(func(context.Context) (core.ClockComparison, error) {
		return core.ClockComparison{Agreed: true, Sure: true, Behind: -6 * time.Hour}, nil
	})
	f.saveBackup()
	began, _, err := ledger.BackupsOf(f.Ledger).Newest(f.ctx)
	f.same(time.Since(ok(began, err)).Round(time.Hour), 6*time.Hour)
}

func TestAStalledBackupFromAClockThatIsAheadStopsDeletionsOnlyForMinutes(t *testing.T) {
	f := setUp(t)
	load := f.load("t", "a", file{"x", ""})
	f.dropRowsOf("t", "")
	var kept []bool
	_, err := f.takeBackup(func() error {
		right := time.Now().Add(-6 * time.Hour)
		for _, agreed := range []time.Time{{}, right, right.Add(time.Minute), right.Add(time.Hour)} {
			if err := ledger.BackupsOf(f.Ledger).Expire(f.ctx, agreed, 24*time.Hour); err != nil {
				return err
			}
			kept = append(kept, f.keepsFile(load.ID, splitOf("x")))
		}
		return nil
	})
	f.same(kept, []bool{true, true, true, false})
	f.is(err, core.ErrUnavailable)
}

func TestFilesThatHaveComeSinceABackupHideNoLoss(t *testing.T) {
	f := setUp(t)
	lost, moved := ok(f.publish(f.submit("first", ""))), ok(f.publish(f.submit("second", "")))
	f.saveBackup()
	ok(f.DropOutput(f.ctx, lost.ID, "unwanted"))
	stock := map[piece.Owner]int{moved.Attempt: moved.Output.FilesAt("a") + 10}
	f.same(ok(ledger.BackupsOf(f.Ledger).LostHere(f.ctx, stock)), lost.Output.FilesAt("a"))
}

func TestASiteKnowsWhenItHasLostFilesThatOnlyTheRestoredBackupNames(t *testing.T) {
	t.Parallel()
	member, identity, files := ledgertest.Client(t), ok(ok(pki.NewAuthority()).Issue("a/0")), new(ledgertest.Disks).At("a")
	f := fixture{Ledger: ledgertest.Open(member, identity, files, 2), t: t, ctx: t.Context()}
	output, droppedAtOnce, restored := ok(f.publish(f.submit("first", ""))), ok(f.publish(f.submit("second", ""))), f
	ok(f.takeBackup(func() error {
		restored.Ledger = ledgertest.Open(ledgertest.Backup(t, member)(), identity, files, 2)
		return nil
	}))
	backups, later := ledger.BackupsOf(restored.Ledger), ok(restored.publish(restored.submit("third", "")))
	ok(restored.DropOutput(f.ctx, droppedAtOnce.ID, "unwanted"))
	f.is(backups.CountRestored(f.ctx), nil)
	ok(restored.DropOutput(f.ctx, output.ID, "unwanted"))
	ok(restored.DropOutput(f.ctx, later.ID, "unwanted"))
	f.is(backups.CountRestored(f.ctx), nil)
	ok(restored.Tidy(f.ctx))
	f.same(ok(backups.LostHere(f.ctx, map[piece.Owner]int{output.Attempt: output.Output.FilesAt("a")})), 0)
	f.same(ok(backups.LostHere(f.ctx, nil)), output.Output.FilesAt("a"))
	f.same(restored.keepsFile(droppedAtOnce.Attempt, hash("part0")), true)
}
