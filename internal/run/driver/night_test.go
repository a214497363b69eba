package driver

import (
	"context"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh/meshtest"
	"braid/internal/run/publish"
)

// A night has the tables t and u at site a. Each has one row in p=1, and one in p=2.
type night struct {
	*testing.T
	*term
	cluster *meshtest.Cluster
	etcd    *clientv3.Client
	books   map[piece.Site]*ledger.Ledger
}

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

// newNight may have other nodes than a/0. They are in reach, but give a job no answer until they are told to.
func newNight(t *testing.T, others ...piece.Node) night {
	cluster, pool := meshtest.Start(t, append(others, "a/0")...), kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	t.Cleanup(func() { pool.Close() })
	m, etcd, disks := cluster.Mesh("a/0"), ledgertest.Client(t), new(ledgertest.Disks)
	book := ledgertest.Open(etcd, m.Identity(), disks.At("a"), 1)
	n := night{t, &term{Supervisor: &Supervisor{Config: Config{Ledger: book, Mesh: m, Pool: pool}}, self: "a"}, cluster, etcd, map[piece.Site]*ledger.Ledger{"a": book}}
	for _, node := range others {
		n.books[node.Site()] = ledgertest.Open(etcd, cluster.Mesh(node).Identity(), disks.At(node.Site()), 1)
	}
	t.Cleanup(n.work.Wait)
	n.answer("a/0")
	for _, table := range []string{"t", "u"} {
		n.load(table, "p=1")
		n.load(table, "p=2")
	}
	return n
}

// answer lets a node answer for its site.
func (n night) answer(node piece.Node) {
	cutter{n.books[node.Site()], n.Pool, someSites{"a": {reachable: true}, "b": {reachable: true}}}.serve(n.cluster.Mesh(node))
}

// load adds one row at site a, and publishes it.
func (n night) load(table, partition string) {
	n.commit(n.begin("a", table, partition, 1, tabledb.Intent{}), 1)
	n.flush("a", table)
}

func (n night) flush(site piece.Site, table string) {
	sure(0, n.books[site].Log.Publisher.Flush(n.Context(), tabledb.TableID(table)))
}

// bring has site a confirm a new file in a partition of t, which stays in its tail if it can. Its count of rows tells it apart.
func (n night) bring(partition string, rows int64, intent tabledb.Intent) {
	n.commit(n.begin("a", "t", partition, rows, intent), rows)
}

func (n night) begin(site piece.Site, table, partition string, rows int64, intent tabledb.Intent) tabledb.Loading {
	offer := tabledb.Offer{Intent: intent, Sources: []tabledb.Source{{ID: piece.Name(site, partition, rows), Partition: partition}}}
	return sure(n.books[site].Log.BeginLoad(n.Context(), table, piece.Node(site+"/0"), offer))
}

func (n night) commit(begun tabledb.Loading, rows int64, more ...piece.Column) {
	split := piece.Split{File: piece.File{Hash: sha256.Sum256([]byte(begun.ID)), Size: 1}, Rows: rows, Partition: begun.Sources[0].Partition}
	columns := append([]piece.Column{{Name: "p", Type: "INTEGER"}, {Name: "v", Type: "INTEGER"}}, more...)
	sure(n.books[begun.Site].Log.CommitLoad(n.Context(), begun, columns, []piece.Split{split}))
}

// publishing runs the sites' publishers for a change that needs a barrier. At other times a test says when a tail is published.
func (n night) publishing(change func()) {
	ctx, stop := context.WithCancel(n.Context())
	var running sync.WaitGroup
	for _, book := range n.books {
		running.Go(func() { publish.Config{Ledger: book}.Run(ctx) })
	}
	change()
	stop()
	running.Wait()
	for _, book := range n.books { // so that each gate opens again
		changed, _, err := book.Log.Changes(n.Context())
		for id := range sure(changed, err) {
			if s := sure(book.Log.Publishing.Read(n.Context(), id)); !s.IsInStep() {
				sure(0, book.Log.Publishing.Follow(n.Context(), s))
			}
		}
	}
}

func (n night) drop(table, partition string) {
	n.publishing(func() { sure(n.Ledger.DropAsOf(n.Context(), table, tabledb.Selection{Partition: partition}, 0)) })
}

// run pins a job on both tables.
func (n night) run(sql string) (ledger.Job, []tabledb.Table) {
	tables := []tabledb.Table{sure(n.Ledger.Table(n.Context(), "t")), sure(n.Ledger.Table(n.Context(), "u"))}
	return sure(n.Ledger.Submit(n.Context(), ledger.Spec{RequestID: sql, SQL: sql, Tables: []string{"t", "u"}, Now: time.Now()}, "a", tables, true)), tables
}

// drive takes a job through the gate, and begins to ask its sites.
func (n night) drive(j ledger.Job) *attempt {
	a := &attempt{term: n.term, record: j}
	a.ctx, a.cancel = context.WithTimeout(n.Context(), time.Minute)
	g := &gate{attempt: a, listed: listings{}}
	tables := sure(g.pinned(a.ctx))
	a.inquiry = a.inquire(g.running, tables)
	return a
}

// rowsPinnedBy counts the rows of each table as the sites read them.
func (n night) rowsPinnedBy(j ledger.Job) string {
	var sums []string
	for _, pin := range j.Pin {
		table := sure(n.Ledger.PinnedBy(n.Context(), j.Attempt, pin))
		loads := slices.Clone(table.Loads)
		for _, site := range table.Grants.Sites() {
			key := sitelog.CutKey{TableID: tabledb.TableID(pin.Table), Name: pin.CutName}
			loads = append(loads, sure(sitelog.CutsOf(n.books[site].Log).Loads(n.Context(), key))...)
		}
		var rows int64
		for _, load := range loads {
			if rows += load.Sum().Rows; sure(n.books[load.Site].Fate(n.Context(), load.ID)).Life == ledger.Dead {
				n.Errorf("rows of %s may be deleted while the job reads them", pin.Table)
			}
		}
		sums = append(sums, fmt.Sprint(rows))
	}
	return strings.Join(sums, " and ")
}
