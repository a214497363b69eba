package ledger_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
)

// fixture is a ledger of two sites whose calls to etcd are counted, and can fail.
type fixture struct {
	*ledger.Ledger
	t     *testing.T
	ctx   context.Context
	kv    *flakyKV
	disks *ledgertest.Disks
	// at has a handle for each site. The fixture's own is a's.
	at func(piece.Site) *ledger.Ledger
	// near gives a fixture on the same ledger whose calls are counted, and fail, apart from this one's.
	near  func() fixture
	sites *siteSet
}

func setUp(t *testing.T) fixture { return setUpWithin(t, 2*time.Minute) }

func setUpWithin(t *testing.T, limit time.Duration) fixture {
	t.Parallel()
	return newFixture(t, limit)
}

func newFixture(t *testing.T, limit time.Duration) fixture {
	client := ledgertest.Client(t)
	ctx, cancel := context.WithTimeout(t.Context(), limit)
	t.Cleanup(cancel)
	authority, disks := ok(pki.NewAuthority()), new(ledgertest.Disks)
	sites := &siteSet{leads: map[piece.Site]ledgertest.Loader{}, ctx: ctx, member: client, connect: func(member *clientv3.Client, site piece.Site) *ledger.Ledger {
		return ledgertest.Open(member, ok(authority.Issue(piece.Node(site+"/1"))), disks.At(site), 2)
	}}
	var connect func() fixture
	connect = func() fixture {
		kv, own := &flakyKV{KV: client.KV, member: client}, clientv3.NewCtxClient(ctx)
		own.KV, own.Watcher, own.Maintenance = kv, client.Watcher, client.Maintenance
		at := func(site piece.Site) *ledger.Ledger {
			return ledgertest.Open(own, ok(authority.Issue(piece.Node(site+"/0"))), disks.At(site), 2)
		}
		return fixture{at("a"), t, ctx, kv, disks, at, connect, sites}
	}
	return connect()
}

type flakyKV struct {
	clientv3.KV
	member *clientv3.Client
	walked atomic.Int64 // keys that the voter went through
	calls  atomic.Int64
	rounds atomic.Int64 // calls that need the ledger's leader
	logged atomic.Int64 // writes to a site's log
	read   atomic.Int64 // bytes of values
	// trips is the length of the longest chain of calls in which each was sent after the last was answered.
	trips atomic.Int64
	// delay is added to every call, as a link would.
	delay time.Duration
	// overtake, if set, runs before each write is sent, as others would while it crossed a link.
	overtake atomic.Pointer[func()]
	// leaderless fails every write, and applies none.
	leaderless atomic.Bool
	// cutOff fails every call that needs the ledger's leader.
	cutOff atomic.Bool
	// lose, if set, runs after the next write has applied, whose answer is then lost.
	lose atomic.Pointer[func()]
	// losesAsking lets that be the write that asks sites to pause, which is otherwise spared.
	losesAsking atomic.Bool
	// stale, if set, answers the next read, as a voter that is behind would.
	last, stale atomic.Pointer[clientv3.TxnResponse]
	// asked counts the tries at asking sites to pause.
	asked atomic.Int64
}

func (kv *flakyKV) Txn(ctx context.Context) clientv3.Txn {
	return &flakyTxn{Txn: kv.KV.Txn(ctx), kv: kv}
}

type flakyTxn struct {
	clientv3.Txn
	kv                   *flakyKV
	writes, round, isLog bool
	// asks says that it is the write that asks sites to pause, and not the change that waits for that.
	asks bool
}

func (t *flakyTxn) If(cs ...clientv3.Cmp) clientv3.Txn {
	t.Txn = t.Txn.If(cs...)
	return t
}

func (t *flakyTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	t.asks = len(ops) > 0 && bytes.HasPrefix(ops[0].KeyBytes(), []byte(tabledb.GrantPrefix)) && ops[0].IsPut()
	for _, op := range ops {
		t.writes = t.writes || !op.IsGet()
		t.round = t.round || !op.IsSerializable()
		t.isLog = bytes.HasPrefix(op.KeyBytes(), []byte("~log/"))
	}
	t.Txn = t.Txn.Then(ops...)
	return t
}

func (t *flakyTxn) Else(ops ...clientv3.Op) clientv3.Txn {
	t.Txn = t.Txn.Else(ops...)
	return t
}

func (t *flakyTxn) Commit() (*clientv3.TxnResponse, error) {
	before := t.kv.trips.Load()
	defer t.kv.trips.CompareAndSwap(before, before+1)
	time.Sleep(t.kv.delay)
	if stale := t.kv.stale.Swap(nil); stale != nil {
		return stale, nil
	}
	if t.asks {
		t.kv.asked.Add(1)
	}
	if others := t.kv.overtake.Load(); others != nil && t.writes {
		(*others)()
	}
	if t.writes && t.kv.leaderless.Load() || t.round && !t.isLog && t.kv.cutOff.Load() {
		return nil, errors.New("there is no leader")
	}
	resp, err := t.Txn.Commit()
	for i := 0; err == nil && i < len(resp.Responses); i++ {
		t.kv.walked.Add(resp.Responses[i].GetResponseRange().GetCount())
		for _, kv := range resp.Responses[i].GetResponseRange().GetKvs() {
			t.kv.read.Add(int64(len(kv.Value)))
		}
	}
	t.kv.last.Store(resp)
	t.kv.calls.Add(1)
	if t.round && !t.isLog {
		t.kv.rounds.Add(1)
	} else if t.writes {
		t.kv.logged.Add(1)
	}
	if t.writes && (!t.asks || t.kv.losesAsking.Load()) && err == nil {
		if then := t.kv.lose.Swap(nil); then != nil {
			(*then)()
			return nil, errors.New("the answer was lost")
		}
	}
	return resp, err
}

func (f fixture) loseNextAnswer(meanwhile func()) { f.kv.lose.Store(&meanwhile) }

// ok unwraps a result. A panic fails the test, with the line of the call.
func ok[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func (f fixture) is(err, want error) {
	f.t.Helper()
	if !errors.Is(err, want) {
		f.t.Fatalf("got error %v, want %v", err, want)
	}
}

func (f fixture) same(got, want any) {
	f.t.Helper()
	if fmt.Sprint(got) != fmt.Sprint(want) {
		f.t.Fatalf("got %v, want %v", got, want)
	}
}

func errOf[T any](_ T, err error) error { return err }

func hash(name string) piece.Hash { return sha256.Sum256([]byte(name)) }

// submit starts a job on the latest version of the tables.
func (f fixture) submit(request, name string, tables ...string) ledger.Job {
	var read []tabledb.Table
	for _, table := range tables {
		read = append(read, ok(f.Local().Table(f.ctx, table)))
	}
	spec := ledger.Spec{RequestID: request, User: "ada", Name: name, SQL: "SELECT 1", Tables: tables, Now: time.Now()}
	return ok(f.Submit(f.ctx, spec, "a", read, true))
}

// manifest has so many parts, named prefix0, prefix1 and so on.
func manifest(prefix string, parts int) piece.Manifest {
	m := piece.Manifest{Shares: 2}
	var bounds piece.Bounds
	for i := 1; i < parts; i++ {
		bounds = append(bounds, fmt.Appendf(nil, "%09d", i))
	}
	for i := range parts {
		file := piece.File{Hash: hash(fmt.Sprint(prefix, i)), Size: 10}
		m.Parts = append(m.Parts, piece.Part{File: file, Range: bounds.Range(i), Cover: piece.Whole(2), Rows: 1, Sites: []piece.Site{"a", "b"}})
	}
	return m
}

func (f fixture) publish(j ledger.Job) (ledger.Job, error) {
	return f.Publish(f.ctx, j.Attempt, j.Epoch, manifest("part", 1), []byte("story"))
}

func (f fixture) life(owner piece.Owner) ledger.Life { return ok(f.Fate(f.ctx, owner)).Life }

var numbers = []piece.Column{{Name: "n", Type: "INTEGER"}}

// A file is a source with one row, which becomes one split.
type file struct{ name, partition string }

func (f fixture) begin(table string, site piece.Site, files ...file) (tabledb.Loading, error) {
	var sources []tabledb.Source
	for _, file := range files {
		sources = append(sources, tabledb.Source{ID: piece.Name(file.name), Partition: file.partition})
	}
	return f.BeginLoad(f.ctx, table, piece.Node(site+"/0"), tabledb.Offer{Sources: sources})
}

func splitOf(name string) piece.Hash { return hash(piece.Name(name).String()) }

func (f fixture) commit(begun tabledb.Loading, columns []piece.Column) (tabledb.Load, error) {
	var splits []piece.Split
	for _, s := range begun.Sources {
		splits = append(splits, piece.Split{File: piece.File{Hash: hash(s.ID.String()), Size: 100}, Rows: 1, Partition: s.Partition})
	}
	return f.site(begun.Site).CommitLoad(f.ctx, begun, columns, splits)
}

func (f fixture) load(table string, site piece.Site, files ...file) tabledb.Load {
	return ok(f.commit(ok(f.begin(table, site, files...)), numbers))
}

func rowsOf(t tabledb.Table) (rows int64) {
	for _, h := range t.Holdings() {
		rows += h.Rows
	}
	return rows
}

func (f fixture) rows(table string) int64 { return rowsOf(ok(f.Table(f.ctx, table))) }
