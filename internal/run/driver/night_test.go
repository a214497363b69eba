package driver

import (
	"context"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh/meshtest"
)

// A night has the tables t and u at site a. Each has one row in p=1, and one in p=2.
type night struct {
	*testing.T
	*term
	cluster *meshtest.Cluster
	etcd    *clientv3.Client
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
	m, etcd := cluster.Mesh("a/0"), ledgertest.Client(t)
	book := ledgertest.Open(etcd, m.Identity(), new(ledgertest.Disks).At("a"), 1)
	n := night{t, &term{Supervisor: &Supervisor{Config: Config{Ledger: book, Mesh: m, Pool: pool}}, self: "a"}, cluster, etcd}
	t.Cleanup(n.work.Wait)
	n.answer("a/0")
	for _, table := range []string{"t", "u"} {
		n.load(table, "p=1")
		n.load(table, "p=2")
	}
	return n
}

func (n night) load(table, partition string) { n.loadRows(table, partition, 1, tabledb.Intent{}) }

// bring loads a new file into a partition of t. Its count of rows tells it apart.
func (n night) bring(partition string, rows int64, intent tabledb.Intent) {
	n.loadRows("t", partition, rows, intent)
}

func (n night) loadRows(table, partition string, rows int64, intent tabledb.Intent) {
	id := piece.Name(partition, rows)
	offer := tabledb.Offer{Intent: intent, Sources: []tabledb.Source{{ID: id, Partition: partition}}}
	begun := sure(n.Ledger.BeginLoad(n.Context(), table, "a/0", offer))
	split := piece.Split{File: piece.File{Hash: sha256.Sum256(id[:]), Size: 1}, Rows: rows, Partition: partition}
	sure(n.Ledger.CommitLoad(n.Context(), begun, []piece.Column{{Name: "p", Type: "INTEGER"}, {Name: "v", Type: "INTEGER"}}, []piece.Split{split}))
}

func (n night) drop(table, partition string) {
	sure(n.Ledger.DropAsOf(n.Context(), table, tabledb.Selection{Partition: partition}, 0))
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

func (n night) rowsPinnedBy(j ledger.Job) string {
	var sums []string
	for _, pin := range j.Pin {
		var rows int64
		for _, load := range sure(n.Ledger.PinnedBy(n.Context(), j.Attempt, pin)).Loads {
			if rows += load.Sum().Rows; sure(n.Ledger.Fate(n.Context(), load.ID)).Life == ledger.Dead {
				n.Errorf("rows of %s may be deleted while the job reads them", pin.Table)
			}
		}
		sums = append(sums, fmt.Sprint(rows))
	}
	return strings.Join(sums, " and ")
}
