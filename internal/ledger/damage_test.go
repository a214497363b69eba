package ledger_test

import (
	"context"
	"fmt"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/ledger"
)

// forge writes a record with the right checksums, as any node can.
func (f fixture) forge(key string, content []byte) {
	ok(f.kv.Put(f.ctx, key, ledger.Stored(key, content)))
}

func contentOf(kv *mvccpb.KeyValue) []byte {
	return kv.Value[:len(kv.Value)-len(ledger.Stored("", nil))]
}

// oldest is the first record that was made under a prefix.
func (f fixture) oldest(prefix string) *mvccpb.KeyValue {
	return ok(f.kv.Get(f.ctx, prefix, clientv3.WithFirstCreate()...)).Kvs[0]
}

func TestARecordUnderAnotherKeyIsNotRead(t *testing.T) {
	f := setUp(t)
	notes := ledger.NewShelf[string](f.Ledger, "note")
	f.is(notes.Put(f.ctx, "b", "for b"), nil)
	ok(f.kv.Put(f.ctx, "shelf/note/c", string(f.oldest("shelf/note/").Value)))
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	f.is(errOf(notes.Get(ctx, "c")), ledger.ErrUnavailable)
}

func TestAMemberThatHasLostACommitCannotHaveTheLoadDeleted(t *testing.T) {
	f := setUp(t)
	begun := ok(f.begin("t", "a", file{"x", ""}))
	open := f.oldest("load/")
	ok(f.commit(begun, numbers))

	// This member shows the load as it was before its commit, and all else as it is.
	rotten := f.near()
	rotten.kv.KV = staleRecord{rotten.kv.KV, open}
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	_ = rotten.AbandonLoad(ctx, begun.ID) // it can never apply, and tries until the context ends
	f.same(f.rows("t"), 1)
}

// staleRecord answers reads of one key with an earlier revision.
type staleRecord struct {
	clientv3.KV
	old *mvccpb.KeyValue
}

func (s staleRecord) Txn(ctx context.Context) clientv3.Txn { return &staleTxn{s.KV.Txn(ctx), s.old} }

type staleTxn struct {
	clientv3.Txn
	old *mvccpb.KeyValue
}

func (t *staleTxn) If(cs ...clientv3.Cmp) clientv3.Txn   { return &staleTxn{t.Txn.If(cs...), t.old} }
func (t *staleTxn) Then(ops ...clientv3.Op) clientv3.Txn { return &staleTxn{t.Txn.Then(ops...), t.old} }
func (t *staleTxn) Else(ops ...clientv3.Op) clientv3.Txn { return &staleTxn{t.Txn.Else(ops...), t.old} }

func (t *staleTxn) Commit() (*clientv3.TxnResponse, error) {
	resp, err := t.Txn.Commit()
	for _, r := range (*pb.TxnResponse)(resp).GetResponses() {
		for i, kv := range r.GetResponseRange().GetKvs() {
			if string(kv.Key) == string(t.old.Key) {
				r.GetResponseRange().Kvs[i] = t.old
			}
		}
	}
	return resp, err
}

func TestWhatIsWrittenCanBeReadBack(t *testing.T) {
	f := setUp(t)
	large := map[string]bool{}
	for i := range 1<<17 + 1 {
		large[fmt.Sprint(i)] = true
	}
	sets := ledger.NewShelf[map[string]bool](f.Ledger, "set")
	f.is(sets.Put(f.ctx, "large", large), nil)
	f.same(len(ok(sets.Get(f.ctx, "large"))), len(large))

	// A time is stored as text, whose year has four digits.
	times := ledger.NewShelf[time.Time](f.Ledger, "time")
	f.is(times.Put(f.ctx, "far", time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC)), ledger.ErrInvalid)
	f.same(len(ok(times.All(f.ctx))), 0)

	var deep any
	for range 1000 {
		deep = []any{deep}
	}
	f.is(ledger.NewShelf[any](f.Ledger, "any").Put(f.ctx, "deep", deep), ledger.ErrInvalid)
}

func TestARecordThatDoesNotDecodeStopsNoListing(t *testing.T) {
	f := setUp(t)
	for _, name := range []string{"bad", "good"} {
		f.load(name, "a", file{name, ""})
		ok(f.publish(f.submit("finished-"+name, name)))
		f.submit("open-"+name, "")
	}
	for _, prefix := range []string{"load/", "job/kept/", "job/open/"} {
		f.forge(string(f.oldest(prefix).Key), []byte{1, 0xff})
	}
	fresh := f.near()
	f.same(len(ok(fresh.Tables(f.ctx))), 1)
	f.same(len(ok(fresh.KeptJobs(f.ctx))), 1)
	f.same(len(ok(fresh.OpenJobs(f.ctx))), 1)
	f.same(len(ok(fresh.Jobs(f.ctx))), 2)
	ok(fresh.DropAsOf(f.ctx, "good", ledger.Selection{}, 0))
	f.same(ok(fresh.Tidy(f.ctx)), 1)
	if _, err := fresh.Table(f.ctx, "bad"); err == nil {
		t.Fatal("a table was read without one of its loads")
	}
}
