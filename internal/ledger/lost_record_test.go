package ledger_test

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// lostRecords answers reads as a member would that has silently lost the keys with a prefix.
type lostRecords struct {
	clientv3.KV
	prefix string
}

func (l lostRecords) Txn(ctx context.Context) clientv3.Txn { return lossyTxn{l.KV.Txn(ctx), l.prefix} }

type lossyTxn struct {
	clientv3.Txn
	prefix string
}

func (t lossyTxn) If(cs ...clientv3.Cmp) clientv3.Txn { return lossyTxn{t.Txn.If(cs...), t.prefix} }
func (t lossyTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	return lossyTxn{t.Txn.Then(ops...), t.prefix}
}
func (t lossyTxn) Else(ops ...clientv3.Op) clientv3.Txn {
	return lossyTxn{t.Txn.Else(ops...), t.prefix}
}

func (t lossyTxn) Commit() (*clientv3.TxnResponse, error) {
	resp, err := t.Txn.Commit()
	for _, r := range (*pb.TxnResponse)(resp).GetResponses() {
		if found := r.GetResponseRange(); found != nil {
			before := len(found.Kvs)
			found.Kvs = slices.DeleteFunc(found.Kvs, func(kv *mvccpb.KeyValue) bool { return strings.HasPrefix(string(kv.Key), t.prefix) })
			found.Count -= int64(before - len(found.Kvs))
		}
	}
	return resp, err
}

// survivesTheLossOf has a keeper drop an output by way of such a member. That can never apply, and tries until its context ends.
func (f fixture) survivesTheLossOf(prefix string, j ledger.Job, drop func(*ledger.Ledger, context.Context, tabledb.JobID, string) (ledger.Job, error)) {
	f.t.Helper()
	rotten := f.near()
	rotten.kv.KV = lostRecords{rotten.kv.KV, prefix}
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	_, _ = drop(rotten.Ledger, ctx, j.ID, "it seems to have been replaced")
	f.same(f.life(j.Attempt), ledger.Kept)
}

func TestAMemberThatHasLostANameCannotHaveItsOutputDeleted(t *testing.T) {
	f := setUp(t)
	old, newest := ok(f.publish(f.submit("old", "rollup"))), ok(f.publish(f.submit("new", "rollup")))
	f.survivesTheLossOf("name/", newest, (*ledger.Ledger).DropSuperseded)
	f.is(errOf(f.DropSuperseded(f.ctx, newest.ID, "")), core.ErrInvalid)
	ok(f.DropSuperseded(f.ctx, old.ID, ""))
	f.same(f.life(old.Attempt), ledger.Dead)
}

func TestAMemberThatHasLostATablesRecordCannotHaveItsRowsDeleted(t *testing.T) {
	tier.Slow(t)
	f := setUp(t)
	f.is(f.apply("schema", ledger.Change{Put: &schema}), nil)
	j := ok(f.publish(f.replacement("only")))
	f.survivesTheLossOf("defined/s/name/t", j, (*ledger.Ledger).DropOutput)

	renamed := ok(f.Definitions().Find(f.ctx, tableKey))[0]
	renamed.Name = "u"
	f.is(f.apply("rename", ledger.Change{Put: &renamed, Delete: &tableKey}), nil)
	f.survivesTheLossOf("defined/s/name/u", j, (*ledger.Ledger).DropOutput)

	f.is(f.apply("drop", ledger.Change{Delete: new(renamed.Key())}), nil)
	ok(f.DropOutput(f.ctx, j.ID, ""))
	f.same(ok(f.kv.Get(f.ctx, "renamed/", clientv3.WithPrefix())).Count, 0)
}
