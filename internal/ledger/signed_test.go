package ledger_test

import (
	"strings"
	"testing"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/ledger"
)

func TestASignedLoadCannotBeCopied(t *testing.T) {
	f := setUp(t)
	f.load("t", "b", file{"x", ""})
	loads := ok(f.kv.Get(f.ctx, "load/", clientv3.WithPrefix())).Kvs
	ok(f.kv.Put(f.ctx, string(loads[0].Key)+"-again", string(loads[0].Value)))
	f.load("t", "a", file{"y", ""})

	var verdicts []bool
	for _, load := range ok(f.Table(f.ctx, "t")).Loads {
		_, err := f.Splits(f.ctx, load)
		verdicts = append(verdicts, err == nil)
	}
	f.same(verdicts, "[true false true]")
}

func TestAForgedLoadIsNotLaundered(t *testing.T) {
	f := setUp(t)
	forged := ok(f.CommitLoad(f.ctx, ok(f.begin("t", "b", file{"x", ""})), numbers, nil)) // by a node of a
	f.is(f.at("c").CommitMove(f.ctx, forged, ok(f.BeginEmpty(f.ctx, "t", "c/0"))), ledger.ErrForged)
	// Nor is b told that it has a file already.
	_, err := f.begin("t", "b", file{"x", ""})
	f.is(err, ledger.ErrForged)
	f.same(strings.Contains(err.Error(), string(forged.ID)), true)
}
