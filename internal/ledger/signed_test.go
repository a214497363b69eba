package ledger_test

import (
	"strings"
	"testing"

	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/pki"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

func TestASignedLoadCannotBeCopied(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"x", ""})
	loads := ok(f.kv.Get(f.ctx, "load/", clientv3.WithPrefix())).Kvs
	f.forge(string(loads[0].Key)+"-again", contentOf(loads[0]))
	f.load("t", "a", file{"y", ""})

	var verdicts []bool
	for _, load := range ok(f.Table(f.ctx, "t")).Loads {
		_, err := f.Splits(f.ctx, load)
		verdicts = append(verdicts, err == nil)
	}
	f.same(verdicts, "[true false true]")
}

// forgeAtB commits a load of site b, and puts in the place of its record one that a node of a has signed.
func (f fixture) forgeAtB(begun tabledb.Loading) tabledb.Load {
	load := ok(f.CommitLoad(f.ctx, begun, numbers, nil))
	key := tabledb.LoadPrefix + idOfT() + "/" + string(load.ID)
	load.Signature = f.Self.Sign(pki.State("load", key, "b", load.Splits.Index.Hash.String(), load.Sources.Hash.String()))
	f.forge(key, kv.Content(kv.Encode(load)))
	f.forge(tabledb.VersionPrefix+idOfT(), kv.Content(kv.Encode(true)))
	return ok(f.Load(f.ctx, load.ID))
}

func TestAForgedLoadIsNotLaundered(t *testing.T) {
	f := setUp(t)
	forged := f.forgeAtB(ok(f.begin("t", "b", file{"x", ""})))
	f.is(f.at("c").CommitMove(f.ctx, forged, ok(f.BeginEmpty(f.ctx, "t", "c/0"))), core.ErrForged)
	// Nor is b told that it has a file already.
	_, err := f.begin("t", "b", file{"x", ""})
	f.is(err, core.ErrForged)
	f.same(strings.Contains(err.Error(), string(forged.ID)), true)
}

func TestAForgedHeadLeadsNoLoadIntoAnotherTable(t *testing.T) {
	f := setUp(t)
	heads := func() []*mvccpb.KeyValue {
		return ok(f.kv.Get(f.ctx, "table/", clientv3.WithPrefix(), clientv3.WithSort(clientv3.SortByCreateRevision, clientv3.SortAscend))).Kvs
	}
	f.load("public", "a", file{"x", ""})
	f.load("salaries", "b", file{"first", ""}) // the ledger has no head before that
	begun := ok(f.begin("salaries", "b", file{"y", ""}))
	f.forge(string(heads()[1].Key), contentOf(heads()[0]))
	ok(f.commit(begun, numbers))
	f.same(f.rows("public"), 1)
}

func TestAForgedLoadStopsNoOtherSiteAndCanBeDroppedAlone(t *testing.T) {
	f := setUp(t)
	f.add("b", plainly, at(1, "day=1", "x"))
	forged := f.forgeAtB(ok(f.offer("b", plainly, at(2, "day=1", "y"))))
	f.add("a", plainly, at(2, "day=1", "y"))
	_, err := f.offer("b", plainly, at(3, "day=1", "z"))
	f.same(strings.Contains(err.Error(), "--load "+string(forged.ID)), true)
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Load: forged.ID}, 0))
	f.add("b", plainly, at(3, "day=1", "z"))
	f.same(f.rows("t"), 3)
}
