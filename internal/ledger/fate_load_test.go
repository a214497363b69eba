package ledger_test

import (
	"context"
	"errors"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
)

// fateWithoutLog asks at a node whose site's log has stopped. The call ends as soon as it turns to that.
func (f fixture) fateWithoutLog(load piece.Owner) (ledger.Fate, error) {
	ctx, giveUp := context.WithCancel(f.ctx)
	defer giveUp()
	book, store := *f.Ledger, f.Log.Log.Store
	store.Voters = stoppedVoters{store.Voters, giveUp}
	book.Log = sitelog.New(store, &book.TableDB)
	fate, err := book.Fate(ctx, load)
	return fate, errors.Join(err, ctx.Err())
}

type stoppedVoters struct {
	kv.Voters
	giveUp context.CancelFunc
}

func (s stoppedVoters) Pick(context.Context) (*clientv3.Client, error) {
	s.giveUp()
	return nil, context.Canceled
}

// M5408.
func TestDroppedRowsAreFreedWhileTheirSitesLogDoesNotServe(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"first", "day=0"})
	reader := f.submit("r", "", "t")
	load := f.load("t", "a", file{"x", "day=1"}, file{"y", "day=2"})
	f.dropRows(tabledb.Selection{Partition: "day=1"})
	f.is(errOf(f.fateWithoutLog(load.ID)), context.Canceled) // the job's cut may have it

	ok(f.Cancel(f.ctx, reader.Attempt, ""))
	fate := ok(f.fateWithoutLog(load.ID))
	f.same([]bool{fate.Keeps(splitOf("x")), fate.Keeps(splitOf("y"))}, []bool{false, true})
	f.dropRows(tabledb.Selection{Partition: "day=2"})
	ok(f.Tidy(f.ctx))
	f.same(ok(f.fateWithoutLog(load.ID)).Life, ledger.Dead)
}
