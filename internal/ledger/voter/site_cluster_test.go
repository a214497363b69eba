package voter

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/ctxtime"
	"braid/internal/base/piece"
	"braid/internal/ledger/kv"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/sitelog"
	"braid/internal/mesh/meshtest"
)

// A site runs its log on real members, beside a ledger that never fails.
type site struct {
	*meshtest.Cluster
	t      *testing.T
	ctx    context.Context
	dir    string
	nodes  []piece.Node
	ledger *clientv3.Client
	logs   map[piece.Node]*SiteLog
	stops  map[piece.Node]func()

	mu        sync.Mutex
	epochs    map[sitelog.Epoch]bool // that have been prepared
	confirmed map[string]int64
}

func startSite(t *testing.T, size int) *site {
	s := newSite(t, size)
	s.start(s.nodes...)
	s.settle(min(size, 3) + 2*min(size/7, 1))
	return s
}

// newSite starts no node.
func newSite(t *testing.T, size int) *site {
	ctx, cancel := context.WithTimeout(t.Context(), patience)
	s := &site{t: t, ctx: ctx, dir: t.TempDir(), ledger: ledgertest.Client(t), logs: map[piece.Node]*SiteLog{}, stops: map[piece.Node]func(){}}
	s.epochs, s.confirmed = map[sitelog.Epoch]bool{}, map[string]int64{}
	for i := range size {
		s.nodes = append(s.nodes, piece.Node(fmt.Sprint("a/", i)))
	}
	s.Cluster = meshtest.New(t, s.nodes...)
	t.Cleanup(func() {
		cancel()
		for _, stop := range s.stops {
			stop()
		}
	})
	return s
}

func (s *site) check(err error) {
	s.t.Helper()
	if err != nil {
		s.t.Fatal(err)
	}
}

func (s *site) disk(node piece.Node) string { return filepath.Join(s.dir, string(node), "data") }

func (s *site) start(nodes ...piece.Node) {
	for _, node := range nodes {
		m := s.Restart(node)
		s.check(os.MkdirAll(s.disk(node), 0o700))
		l, err := StartSiteLog(m, SiteLogConfig{
			Dir: filepath.Join(s.disk(node), "site-log"), MemoDir: filepath.Join(s.dir, string(node), "memo"),
			Log: slog.New(slog.NewTextHandler(s.t.Output(), nil)).With("node", node), Ledger: ledgertest.Open(s.ledger, m.Identity(), nil, 1),
			Prepare: func(_ context.Context, _ kv.Store, e sitelog.Epoch) error {
				s.mu.Lock()
				defer s.mu.Unlock()
				s.epochs[e] = true
				return nil
			},
		})
		s.check(err)
		ctx, cancel := context.WithCancel(s.ctx)
		var leading sync.WaitGroup
		leading.Go(func() { // it never steps down, so some tests have several leads
			for lead, _ := m.Lead("a"); lead != node && ctx.Err() == nil; lead, _ = m.Lead("a") {
				ctxtime.Sleep(ctx, hurry)
			}
			l.Lead(ctx)
		})
		s.logs[node], s.stops[node] = l, func() { cancel(); l.Close(); leading.Wait() }
	}
}

// kill cuts all the nodes off before it ends any.
func (s *site) kill(nodes ...piece.Node) {
	for _, node := range nodes {
		s.Stop(node)
	}
	for _, node := range nodes {
		s.stops[node]()
		delete(s.stops, node)
		delete(s.logs, node)
	}
}

func (s *site) wipe(nodes ...piece.Node) {
	for _, node := range nodes {
		s.check(os.RemoveAll(s.disk(node)))
	}
}

func (s *site) anyLog() *SiteLog {
	return s.logs[s.nodes[slices.IndexFunc(s.nodes, func(n piece.Node) bool { return s.logs[n] != nil })]]
}

// settle waits until the log has so many members, which all vote and serve, and the ledger knows of them.
func (s *site) settle(voters int) (nodes []piece.Node) {
	s.t.Helper()
	for l := s.anyLog(); ; ctxtime.Sleep(s.ctx, 50*time.Millisecond) {
		standings := l.Standings(s.ctx)
		record, _ := l.records().Get(s.ctx, "a")
		if len(standings) == voters && slices.EqualFunc(standings, record.MemberList.voters(), func(st Standing, m Member) bool { return st == Standing{m, Serving} }) {
			return record.MemberList.nodes()
		}
		if s.ctx.Err() != nil {
			s.t.Fatalf("the log has %v, want %d voters that serve", standings, voters)
		}
	}
}

// put confirms a write, and checks that revisions only rise.
func (s *site) put(ctx context.Context, store kv.Store) error {
	s.mu.Lock()
	key, before := fmt.Sprint("key/", piece.Name(time.Now().UnixNano(), len(s.confirmed))), s.confirmed["newest"]
	s.mu.Unlock()
	revision, err := store.Create(ctx, func(t *kv.Txn) { t.Put(key, true) })
	s.mu.Lock()
	defer s.mu.Unlock()
	if err == nil {
		s.confirmed[key], s.confirmed["newest"] = revision, max(revision, s.confirmed["newest"])
		if revision <= before {
			s.t.Errorf("a write has revision %d, after one that had %d", revision, before)
		}
	}
	return err
}

func (s *site) write() {
	s.t.Helper()
	s.check(s.put(s.ctx, s.anyLog().Store()))
}

// keepWriting writes through a node from several goroutines, until it is stopped.
func (s *site) keepWriting(node piece.Node) (stop func()) {
	ctx, cancel := context.WithCancel(s.ctx)
	var writers sync.WaitGroup
	store := s.logs[node].Store()
	for range 4 {
		writers.Go(func() {
			for s.put(ctx, store) == nil {
				ctxtime.Sleep(ctx, 2*time.Millisecond)
			}
		})
	}
	stop = func() { cancel(); writers.Wait() }
	s.t.Cleanup(stop)
	return stop
}

// missing counts the confirmed writes that the log lacks.
func (s *site) missing() (n int) {
	s.t.Helper()
	found, err := kv.View(s.ctx, s.anyLog().Store(), func(t *kv.Txn) (*clientv3.GetResponse, error) { return t.Keys("key/") })
	s.check(err)
	has := map[string]int64{"newest": s.confirmed["newest"]}
	for _, pair := range found.Kvs {
		has[string(pair.Key)] = pair.ModRevision
	}
	for key, revision := range s.confirmed {
		if has[key] != revision {
			n++
		}
	}
	return n
}

func (s *site) wantWhole() {
	s.t.Helper()
	s.write()
	if n := s.missing(); n > 0 || len(s.epochs) != 1 || !s.epochs[sitelog.Epoch{}] {
		s.t.Fatalf("the log lacks %d of %d confirmed writes, and has had the epochs %v", n, len(s.confirmed)-1, s.epochs)
	}
}

// wantNewEpoch requires that the log's users have been told of a loss.
func (s *site) wantNewEpoch() {
	s.t.Helper()
	s.write()
	if now := uint64(s.confirmed["newest"] >> epochBits); now == 0 || !s.epochs[sitelog.Epoch{Number: now}] {
		s.t.Fatalf("the log is in epoch %d, and has prepared %v", now, s.epochs)
	}
}
