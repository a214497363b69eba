package service_test

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"maps"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"connectrpc.com/connect"
	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/api"
	"braid/client"
	"braid/internal/base/piece"
	"braid/internal/base/pki"
	"braid/internal/decide/job"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/ledger/voter"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/run/load"
	"braid/internal/run/publish"
	"braid/internal/serve/auth"
	"braid/internal/serve/membership"
	"braid/internal/serve/service"
	"braid/internal/serve/survey"
	"braid/internal/source/origin"
	"braid/internal/storage/lists"
	"braid/internal/storage/store"
)

func TestMain(m *testing.M) {
	kernel.RunChildIfAsked()
	os.Exit(m.Run())
}

// A cluster has real services, stores, meshes, publishers and a ledger, but no leads or
// drivers: the tests play those parts.
type cluster struct {
	*meshtest.Cluster
	t      *testing.T
	ctx    context.Context
	nodes  []piece.Node
	stores map[piece.Node]*store.Store
	ledger *ledger.Ledger
	etcd   clientv3.KV
	pool   *kernel.Pool
	token  string
	asks   atomic.Int64
	// locates counts the questions to a lead about an owner's files.
	locates atomic.Int64
	// refuses, if set, says which keys cannot be written to the ledger.
	refuses atomic.Pointer[func(key string) bool]
}

// A refusingKV fails the transactions that write some keys, as a ledger without a leader would.
type refusingKV struct {
	clientv3.KV
	refuses *atomic.Pointer[func(string) bool]
}

func (kv refusingKV) Txn(ctx context.Context) clientv3.Txn {
	return &refusingTxn{Txn: kv.KV.Txn(ctx), refuses: kv.refuses}
}

type refusingTxn struct {
	clientv3.Txn
	refuses *atomic.Pointer[func(string) bool]
	ops     []clientv3.Op
}

func (t *refusingTxn) If(guards ...clientv3.Cmp) clientv3.Txn {
	t.Txn = t.Txn.If(guards...)
	return t
}

func (t *refusingTxn) Then(ops ...clientv3.Op) clientv3.Txn {
	t.Txn, t.ops = t.Txn.Then(ops...), ops
	return t
}

func (t *refusingTxn) Else(ops ...clientv3.Op) clientv3.Txn {
	t.Txn = t.Txn.Else(ops...)
	return t
}

func (t *refusingTxn) Commit() (*clientv3.TxnResponse, error) {
	refuses := t.refuses.Load()
	if refuses != nil && slices.ContainsFunc(t.ops, func(op clientv3.Op) bool { return !op.IsGet() && (*refuses)(string(op.KeyBytes())) }) {
		return nil, errors.New("there is no leader")
	}
	return t.Txn.Commit()
}

func start(t *testing.T, nodes ...piece.Node) *cluster {
	t.Parallel()
	c := &cluster{Cluster: meshtest.Start(t, nodes...), t: t, nodes: nodes, stores: map[piece.Node]*store.Store{}, token: client.NewToken()}
	etcd := ledgertest.Client(t)
	c.etcd, etcd.KV = etcd, refusingKV{etcd.KV, &c.refuses}
	c.pool = kernel.NewPool(kernel.Config{Slots: 2, Dir: t.TempDir()})
	t.Cleanup(c.pool.Close)
	var cancel context.CancelFunc
	c.ctx, cancel = context.WithTimeout(t.Context(), 3*time.Minute)
	var publishers sync.WaitGroup
	t.Cleanup(func() { cancel(); publishers.Wait() })
	for _, node := range nodes {
		c.stores[node] = must(store.Open(t.TempDir()))
	}
	for _, node := range slices.Backward(nodes) { // the tests' own handle is the first node's
		m, dir := c.Mesh(node), t.TempDir()
		files := lists.New(m, c.stores[node], c.locate)
		c.ledger = ledgertest.Open(etcd, m.Identity(), files, len(m.Sites()))
		gate := auth.NewGate(c.ctx, c.ledger, m.Identity(), client.HashToken(c.token))
		must(0, c.Authority.Save(dir))
		manager := must(membership.Open(membership.Config{Mesh: m, Ledger: c.ledger, Gate: gate, Dir: dir, Seats: func(context.Context) []voter.Standing { return nil }}))
		store.Serve(m, c.stores[node])
		if slices.IndexFunc(nodes, func(n piece.Node) bool { return n.Site() == node.Site() }) == slices.Index(nodes, node) {
			lead := publish.Config{Ledger: c.ledger}
			publishers.Go(func() { lead.Run(c.ctx) })
		}
		service.Register(service.Config{Mesh: m, Ledger: c.ledger, Store: c.stores[node], Pool: c.pool, Places: new(origin.Places), Gate: gate, Manager: manager,
			Survey: survey.New(survey.Config{Mesh: m, Ledger: c.ledger}), Locate: c.locate, LocateOwned: c.locateOwned, Ask: c.ask})
	}
	return c
}

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// locate never answers for a site with no running node, as if it were dark.
func (c *cluster) locate(ctx context.Context, _ *mesh.Mesh, site piece.Site, files []piece.Hash) (holders [][]piece.Node, err error) {
	if !slices.ContainsFunc(c.nodes, func(n piece.Node) bool { return n.Site() == site && c.Mesh(n) != nil }) {
		<-ctx.Done()
		return nil, ctx.Err()
	}
	for _, file := range files {
		holders = append(holders, slices.DeleteFunc(c.holders(file), func(n piece.Node) bool { return n.Site() != site }))
	}
	return holders, nil
}

func (c *cluster) locateOwned(ctx context.Context, m *mesh.Mesh, site piece.Site, owned map[piece.Owner][]piece.Hash) (map[piece.Hash][]piece.Node, error) {
	c.locates.Add(1)
	ctx, cancel := context.WithTimeout(ctx, 4*time.Second)
	defer cancel()
	files, found := slices.Concat(slices.Collect(maps.Values(owned))...), map[piece.Hash][]piece.Node{}
	holders, err := c.locate(ctx, m, site, files)
	for i, nodes := range holders {
		found[files[i]] = nodes
	}
	return found, err
}

func (c *cluster) holders(file piece.Hash) (nodes []piece.Node) {
	for _, node := range c.nodes {
		if _, has := c.stores[node].Borrow(file); has {
			nodes = append(nodes, node)
		}
	}
	return nodes
}

func (c *cluster) ask(context.Context, *mesh.Mesh, piece.Site, tabledb.JobID, bool) (job.Status, error) {
	c.asks.Add(1)
	return job.Status{Waiting: "osaka is dark"}, nil
}

func (c *cluster) profile(site piece.Site, token string) client.Profile {
	p := client.Profile{Site: string(site), Authority: string(pki.PEM(c.Authority.Certificate())), Token: token}
	for _, node := range c.nodes {
		if node.Site() == site {
			p.Addresses = append(p.Addresses, c.Member(node).Addr)
		}
	}
	return p
}

func (c *cluster) connect(p client.Profile) *client.Client {
	cl := must(client.New(p, client.Options{}))
	c.t.Cleanup(cl.Close)
	return cl
}

func (c *cluster) admin(site piece.Site) *client.Client { return c.connect(c.profile(site, c.token)) }

func (c *cluster) user(name string, roles ...string) *client.Client {
	site := c.nodes[0].Site()
	return c.connect(c.profile(site, must(c.admin(site).SetUser(c.ctx, &api.User{Name: name, Roles: roles}))))
}

// write makes files in a folder, from pairs of names and contents.
func write(dir string, pairs ...string) string {
	for pair := range slices.Chunk(pairs, 2) {
		path := filepath.Join(dir, pair[0])
		must(0, errors.Join(os.MkdirAll(filepath.Dir(path), 0o700), os.WriteFile(path, []byte(pair[1]), 0o600)))
	}
	return dir
}

func (c *cluster) load(site piece.Site, table string, paths ...string) (load.Progress, error) {
	return load.Files(c.ctx, c.admin(site), c.pool, load.Spec{Table: table, Paths: paths})
}

func (c *cluster) rows(table string) (rows int64) {
	for _, h := range must(c.ledger.Table(c.ctx, table)).Holdings() {
		rows += h.Rows
	}
	return rows
}

// publish finishes a job with one part for each content, held by all the holders.
func (c *cluster) publish(j *api.Job, holders []piece.Node, contents ...[]byte) piece.Manifest {
	attempt := piece.Owner(j.Attempt)
	var bounds piece.Bounds
	for i := range len(contents) - 1 {
		bounds = append(bounds, piece.Key{byte(i + 1)})
	}
	m := piece.Manifest{Shares: 1}
	for i, content := range contents {
		part := piece.Part{File: piece.File{Hash: sha256.Sum256(content), Size: int64(len(content))}, Range: bounds.Range(i), Cover: piece.Whole(1)}
		for _, node := range holders {
			must(0, c.stores[node].Put(store.Hold{Owner: attempt, File: part.File, Durable: true}, bytes.NewReader(content)))
			part.Sites = append(part.Sites, node.Site())
		}
		m.Parts = append(m.Parts, part)
	}
	epoch := must(c.ledger.Job(c.ctx, tabledb.JobID(j.Id))).Epoch
	must(c.ledger.Pin(c.ctx, attempt, epoch, nil))
	must(c.ledger.Publish(c.ctx, attempt, epoch, m, nil))
	return m
}

func (c *cluster) submit(by *client.Client, name string) *api.Job {
	return must(by.Submit(c.ctx, &api.SubmitRequest{Name: name, Sql: "SELECT 1"}))
}

func wantCode(t *testing.T, what string, err error, code connect.Code) {
	t.Helper()
	if connect.CodeOf(err) != code {
		t.Errorf("%s: got %v, want %v", what, err, code)
	}
}

// direct calls one node as the administrator, without the client's care.
func (c *cluster) direct(node piece.Node) (context.Context, api.BraidClient) {
	transport := &http.Transport{TLSClientConfig: pki.UserTLS(c.Authority.Certificate()), ForceAttemptHTTP2: true}
	c.t.Cleanup(transport.CloseIdleConnections)
	ctx, call := connect.NewClientContext(c.ctx)
	call.RequestHeader().Set("Authorization", "Bearer "+c.token)
	return ctx, api.NewBraidClient(api.WithVersion(&http.Client{Transport: transport}), "https://"+c.Member(node).Addr)
}
