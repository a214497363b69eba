package ledger_test

import (
	"maps"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

func TestAJobHasTheTrafficOfEachAttemptOnce(t *testing.T) {
	f := setUp(t)
	sent := func(from, to piece.Site, gigabytes int64) piece.Account {
		return piece.Account{Sent: piece.NewTraffic(map[[2]piece.Site]int64{{from, to}: gigabytes * 1e9}).At(piece.Prices{"a": 0.5, "b": 2})}
	}
	j := f.submit("1", "")
	f.loseNextAnswer(func() {})
	f.same(ok(f.Fail(f.ctx, j.Attempt, j.Epoch, "a bad row", sent("a", "b", 1))).Traffic.Cost, 0.5)
	f.is(ledger.AddAccount(f.ctx, f.Ledger, j.Attempt, sent("a", "b", 1)), nil)

	j = ok(f.Retry(f.ctx, j.Attempt, "a"))
	f.is(errOf(f.Fail(f.ctx, j.Attempt, j.Epoch-1, "a driver that was replaced", sent("a", "b", 100))), core.ErrFenced)
	ok(f.Cancel(f.ctx, j.Attempt, "too slow"))
	f.is(ledger.AddAccount(f.ctx, f.Ledger, j.Attempt, sent("b", "c", 2)), nil)

	j = ok(f.Retry(f.ctx, j.Attempt, "a"))
	ok(f.Pin(f.ctx, j.Attempt, j.Epoch, nil))
	m := manifest("part", 1)
	m.Account = sent("a", "b", 4)
	for range 2 {
		ok(f.Publish(f.ctx, j.Attempt, j.Epoch, m, nil))
	}
	all := ok(f.Job(f.ctx, j.ID)).Traffic
	f.same(maps.Collect(all.Links()), "map[[a b]:5000000000 [b c]:2000000000]")
	f.same(all.Cost, 6.5)
}

func TestLimitsThatWereStoredWithoutEgressStillHold(t *testing.T) {
	f := setUp(t)
	spec := specOver("1", "", nil)
	spec.FourLimits = [4]int64{1, 2, 3, 4}
	j := ok(f.Cancel(f.ctx, ok(f.Submit(f.ctx, spec, "a", nil, false)).Attempt, "which writes it back"))
	f.same(ok(f.Job(f.ctx, j.ID)).Limits, "[1 2 3 4 0]")
	f.is(core.NewCollection[[4]int64](&f.Ledger.Core, "limits").Put(f.ctx, "cluster", spec.FourLimits), nil)
	policy := core.NewCollection[piece.Limits](&f.Ledger.Core, "limits")
	f.same(ok(policy.Get(f.ctx, "cluster")), "[1 2 3 4 0]")
	f.is(policy.Put(f.ctx, "cluster", piece.Limits{piece.Egress: 5}), nil)
}
