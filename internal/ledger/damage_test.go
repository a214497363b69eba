package ledger_test

import (
	"context"
	"fmt"
	"path"
	"testing"
	"time"

	pb "go.etcd.io/etcd/api/v3/etcdserverpb"
	"go.etcd.io/etcd/api/v3/mvccpb"
	clientv3 "go.etcd.io/etcd/client/v3"
	"google.golang.org/protobuf/proto"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/tabledb"
)

// forge writes a record with the right checksums, as any node can.
func (f fixture) forge(key string, content []byte) {
	ok(f.kv.Put(f.ctx, key, kv.Stored(key, content)))
}

func contentOf(pair *mvccpb.KeyValue) []byte {
	return pair.Value[:len(pair.Value)-len(kv.Stored("", nil))]
}

// oldest is the first record that was made under a prefix.
func (f fixture) oldest(prefix string) *mvccpb.KeyValue {
	return ok(f.kv.Get(f.ctx, prefix, clientv3.WithFirstCreate()...)).Kvs[0]
}

func TestARecordUnderAnotherKeyIsNotRead(t *testing.T) {
	f := setUp(t)
	notes := core.NewCollection[string](&f.Ledger.Core, "note")
	f.is(notes.Put(f.ctx, "b", "for b"), nil)
	ok(f.kv.Put(f.ctx, "shelf/note/c", string(f.oldest("shelf/note/").Value)))
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	f.is(errOf(notes.Get(ctx, "c")), core.ErrUnavailable)
}

func TestAMemberThatHasLostACommitCannotHaveTheLoadDeleted(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"first", ""})
	begun := ok(f.begin("t", "a", file{"x", ""}))
	open := f.oldest("~log/a/load/")
	ok(f.commit(begun, numbers))

	// This member shows the load as it was before its commit, and all else as it is.
	rotten := f.near()
	rotten.kv.KV = staleRecord{rotten.kv.KV, open}
	ctx, cancel := context.WithTimeout(f.ctx, time.Second)
	defer cancel()
	_ = rotten.AbandonLoad(ctx, begun.ID) // it can never apply, and tries until the context ends
	f.same([]any{f.rows("t"), len(f.tail("a").Loads)}, []any{2, 1})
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
		for i, pair := range r.GetResponseRange().GetKvs() {
			if string(pair.Key) == string(t.old.Key) {
				r.GetResponseRange().Kvs[i] = proto.CloneOf(t.old) // a log's client takes the prefix off its key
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
	sets := core.NewCollection[map[string]bool](&f.Ledger.Core, "set")
	f.is(sets.Put(f.ctx, "large", large), nil)
	f.same(len(ok(sets.Get(f.ctx, "large"))), len(large))

	// A time is stored as text, whose year has four digits.
	times := core.NewCollection[time.Time](&f.Ledger.Core, "time")
	f.is(times.Put(f.ctx, "far", time.Date(10_000, 1, 1, 0, 0, 0, 0, time.UTC)), core.ErrInvalid)
	f.same(len(ok(times.All(f.ctx))), 0)

	var deep any
	for range 1000 {
		deep = []any{deep}
	}
	f.is(core.NewCollection[any](&f.Ledger.Core, "any").Put(f.ctx, "deep", deep), core.ErrInvalid)
}

func TestARecordThatDoesNotDecodeCanBeDropped(t *testing.T) {
	for _, prefix := range []string{"load/", "table/"} {
		t.Run(prefix, func(t *testing.T) {
			f := setUp(t)
			f.load("bad", "a", file{"old", ""})
			old := ok(f.Table(f.ctx, "bad")).Loads[0].ID
			f.is(f.DropUndecodableTable(f.ctx, "bad"), core.ErrNotFound)
			f.forge(string(f.oldest(prefix).Key), []byte{1, 0xff})
			fresh := f.near()
			f.is(fresh.DropUndecodableTable(f.ctx, "bad"), nil)
			f.same(ok(fresh.Fate(f.ctx, old)).Life, ledger.Dead)
			ok(fresh.StakeOf(f.ctx, "a"))
			f.load("bad", "a", file{"new", ""})
			loads := ok(fresh.Table(f.ctx, "bad")).Loads
			f.same(len(loads), 1)
			f.same(ok(fresh.Fate(f.ctx, loads[0].ID)).Life, ledger.Kept)
		})
	}
}

func TestAJobThatDoesNotDecodeCanBeDroppedAndStopsNoUpkeep(t *testing.T) {
	f := setUp(t)
	bad, good := ok(f.publish(f.submit("bad", "bad"))), ok(f.publish(f.submit("good", "good")))
	open := f.submit("open", "")
	f.forge("job/kept/"+string(bad.ID), []byte{1, 0xff})
	f.forge("job/open/"+string(open.ID), []byte{1, 0xff})
	f.forge("blob/"+string(open.Attempt)+"/0/0", []byte{1, 0})
	fresh := f.near()
	ok(fresh.Tidy(f.ctx))
	f.is(fresh.DropUndecodableJob(f.ctx, good.ID), core.ErrNotFound)
	f.is(fresh.DropUndecodableJob(f.ctx, bad.ID), core.ErrUndecodable) // the open one may read its output
	for _, j := range []ledger.Job{open, bad} {
		f.is(fresh.DropUndecodableJob(f.ctx, j.ID), nil)
		f.same(ok(fresh.Fate(f.ctx, j.Attempt)).Life, ledger.Dead)
	}
	f.same(ok(fresh.Names(f.ctx)), map[string]tabledb.JobID{"good": good.ID})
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
	ok(fresh.DropAsOf(f.ctx, "good", tabledb.Selection{}, 0))
	f.same(ok(fresh.Tidy(f.ctx)), 0) // the open job that cannot be decoded may have pinned those rows
	f.is(fresh.DropUndecodableJob(f.ctx, tabledb.JobID(path.Base(string(f.oldest("job/open/").Key)))), nil)
	f.same(ok(fresh.Tidy(f.ctx)), 1)
	if _, err := fresh.Table(f.ctx, "bad"); err == nil {
		t.Fatal("a table was read without one of its loads")
	}
}
