package ledger_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func (f fixture) waiting(request string) ledger.Job {
	return ok(f.Submit(f.ctx, ledger.Spec{RequestID: request}, "a", nil, false))
}

func TestLoadsDoNotOvertakeAPinButDropsAndReplacementsDo(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	first, second := f.waiting("first"), f.waiting("second")
	read := []tabledb.Table{ok(f.Local().Table(f.ctx, "t"))}
	f.load("t", "b", file{"y", "day=2"})
	first = ok(f.Pin(f.ctx, first.Attempt, first.Epoch, read))
	f.same(rowsOf(ok(f.Pinned(f.ctx, first.Pin...))[0]), 1)

	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, 0))
	f.is(errOf(f.Pin(f.ctx, second.Attempt, second.Epoch, read)), core.ErrChanged)

	read = []tabledb.Table{ok(f.Local().Table(f.ctx, "t"))}
	offer := tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("z"), Partition: "day=2"}}, Intent: tabledb.Intent{Replace: []string{"day=2"}}}
	ok(f.commit(ok(f.BeginLoad(f.ctx, "t", "b/0", offer)), numbers))
	f.is(errOf(f.Pin(f.ctx, second.Attempt, second.Epoch, read)), core.ErrChanged)
}

func TestARetryIsNotPinnedToAReadFromBeforeIt(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{name: "x"})
	j := f.waiting("r")
	read := []tabledb.Table{ok(f.Table(f.ctx, "t"))}
	f.load("t", "b", file{name: "y"})
	j = ok(f.Retry(f.ctx, j.Attempt, "a"))
	f.is(errOf(f.Pin(f.ctx, j.Attempt, j.Epoch, read)), core.ErrChanged)
}

func TestADatedTableIsSealedWithoutADeclaration(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "region=eu/year=2027/month=01/day=03/hour=5"})
	for _, bad := range []string{"", "region=eu", "day=04", "date=2027-01-04", "region=eu/year=2027/month=01/day=04"} {
		f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: bad}), core.ErrInvalid)
	}
	f.is(f.Seal(f.ctx, "t", tabledb.Seal{Site: "a", Partition: "year=2027/month=1/day=4"}), nil)
	late := file{"y", "region=us/year=2027/month=01/day=04/hour=23"}
	f.is(errOf(f.begin("t", "a", late)), core.ErrInvalid)
	f.load("t", "b", late)
	f.load("t", "a", file{"z", "region=us/year=2027/month=01/day=05/hour=0"})

	sites := []piece.Site{"a", "b"}
	f.is(f.Declare(f.ctx, "t", tabledb.Declaration{Sites: sites, SealBy: []string{"region"}}), core.ErrInvalid)
	f.is(f.Declare(f.ctx, "t", tabledb.Declaration{Sites: sites, SealBy: []string{"year", "month", "day"}}), nil)
}
