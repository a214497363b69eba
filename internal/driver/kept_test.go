package driver

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"testing"
	"time"

	"braid/internal/kernel"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/mesh/meshtest"
	"braid/internal/outbox"
	"braid/internal/piece"
)

// A night has the tables t and u at site a. Each has one row in p=1, and one in p=2.
type night struct {
	*testing.T
	*term
	box *outbox.Outbox
}

func sure[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

func newNight(t *testing.T) night {
	m, pool := meshtest.Start(t, "a/0").Mesh("a/0"), kernel.NewPool(kernel.Config{Dir: t.TempDir()})
	t.Cleanup(func() { pool.Close() })
	box := outbox.Open(m, t.TempDir())
	box.Serve(nil)
	book := ledgertest.Open(ledgertest.Client(t), m.Identity(), new(ledgertest.Disks).At("a"), 1)
	n := night{t, &term{Office: &Office{Config: Config{Ledger: book, Mesh: m, Pool: pool}}}, box}
	for _, table := range []string{"t", "u"} {
		n.load(table, "p=1")
		n.load(table, "p=2")
	}
	return n
}

func (n night) load(table, partition string) {
	begun := sure(n.Ledger.BeginLoad(n.Context(), table, "a/0", ledger.Offer{Sources: []ledger.Source{{ID: piece.Name(partition), Partition: partition}}}))
	split := piece.Split{File: piece.File{Hash: sha256.Sum256([]byte(partition)), Size: 1}, Rows: 1, Partition: partition}
	sure(n.Ledger.CommitLoad(n.Context(), begun, []piece.Column{{Name: "p", Type: "INTEGER"}, {Name: "v", Type: "INTEGER"}}, []piece.Split{split}))
}

// run pins a job on both tables.
func (n night) run(sql string) (ledger.Job, []ledger.Table) {
	tables := []ledger.Table{sure(n.Ledger.Table(n.Context(), "t")), sure(n.Ledger.Table(n.Context(), "u"))}
	return sure(n.Ledger.Submit(n.Context(), ledger.Spec{RequestID: sql, SQL: sql, Tables: []string{"t", "u"}, Now: time.Now()}, "a", tables, true)), tables
}

func TestAJobStartsAgainOnlyForALoadThatMayHaveBegunBeforeItsPin(t *testing.T) {
	for age, restarts := range map[time.Duration]bool{0: false, 2 * time.Hour: true} {
		n, ctx := newNight(t), t.Context()
		j, tables := n.run("FROM t, u")
		q := &inquiry{mesh: n.Mesh, began: time.Now().Add(-time.Hour), all: tables, tables: tables}
		notice := ledger.Notice{Run: ledger.Run{Announcement: n.Ledger.NewRun(ctx, "t")}, Table: "t", Loader: "a/0", Began: time.Now().Add(-age), Delayed: true}
		sure(0, n.Ledger.Announce(ctx, notice))
		n.load("t", "p=3")
		meshtest.Eventually(t, fmt.Sprintf("for a load that began %v ago, starting again is %v", age, restarts), func() bool {
			v := sure((&attempt{term: n.term, record: j}).overlooked(ctx, q, []piece.Site{"a"}))
			return (v.Why() != "") == restarts
		})
	}
}

func TestAJobThatStartsAgainKeepsWhatItHadPinnedOrFails(t *testing.T) {
	dropFrom := func(table string) func(context.Context, *ledger.Ledger) error {
		return func(ctx context.Context, book *ledger.Ledger) error {
			_, err := book.DropAsOf(ctx, table, ledger.Selection{Partition: "p=1"}, 0)
			return err
		}
	}
	dropColumn := func(ctx context.Context, book *ledger.Ledger) error { return book.DropColumn(ctx, "t", "v", 0) }
	for name, c := range map[string]struct {
		sql       string
		meanwhile func(context.Context, *ledger.Ledger) error
		want      string
	}{
		"rows of the table that it starts again for": {"FROM t, u", dropFrom("t"), "refused"},
		"rows that it does not read":                 {"FROM t, u WHERE t.p > 1", dropFrom("t"), "2 and 2 loads"},
		"rows of another table":                      {"FROM t, u", dropFrom("u"), "3 and 2 loads"},
		"a column":                                   {"FROM t, u", dropColumn, "refused"},
		"a column that it does not read":             {"SELECT t.p FROM t, u", dropColumn, "3 and 2 loads"},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newNight(t), t.Context()
			j, first := n.run(c.sql)
			sure(0, c.meanwhile(ctx, n.Ledger))
			n.load("t", "p=3")
			j = sure(n.Ledger.StartOver(ctx, j.Attempt, j.Epoch, "for a late load", "t"))
			for _, table := range first {
				if fate := sure(n.Ledger.Fate(ctx, table.Loads[0].ID)); fate.Life == ledger.Dead {
					t.Errorf("the rows of %s may be deleted while the job waits", table.Name)
				}
			}
			tables, err := (&gate{attempt: &attempt{term: n.term, record: j}, listed: listings{}}).pinned(ctx)
			got := "refused"
			if !errors.As(err, new(refusal)) {
				got = fmt.Sprintf("%d and %d loads", len(sure(tables, err)[0].Loads), len(tables[1].Loads))
			}
			if got != c.want {
				t.Errorf("got %s, want %s", got, c.want)
			}
		})
	}
}

func TestAWaitingJobWaitsForAnEarlierLoadWhoseNoticeComesAfterItsFirstLook(t *testing.T) {
	for name, c := range map[string]struct{ delivered, kept, beganLater, waits bool }{
		"a delayed notice":                       {delivered: true, waits: true},
		"a loader that overtakes its notice":     {kept: true, waits: true},
		"a load that was recorded at once":       {},
		"a delayed load that surely began later": {delivered: true, beganLater: true},
	} {
		t.Run(name, func(t *testing.T) {
			n, ctx := newNight(t), t.Context()
			j := sure(n.Ledger.Submit(ctx, ledger.Spec{RequestID: "r", SQL: "FROM t", Tables: []string{"t"}, Now: time.Now()}, "a", []ledger.Table{sure(n.Ledger.Table(ctx, "t"))}, false))
			waits := func(g *gate) bool {
				return sure(g.judge(ctx, []ledger.Table{sure(n.Ledger.Table(ctx, "t"))})).Why() != ""
			}
			g, run := &gate{attempt: &attempt{term: n.term, record: j}}, n.Ledger.NewRun(ctx, "t")
			if waits(g) {
				t.Fatal("it waits before any load is known")
			}
			if c.beganLater {
				n.load("t", "p=3")
				run = n.Ledger.NewRun(ctx, "t")
			}
			notice := ledger.Notice{Run: ledger.Run{Announcement: run}, Table: "t", Loader: "a/0", Began: time.Now(), Delayed: c.delivered}
			notice.Found = []ledger.Finding{{Files: []uint32{1}, Unsure: true}}
			if c.kept {
				sure(0, n.box.Keep(ctx, outbox.Letter{Notice: notice}))
			}
			sure(0, n.Ledger.Announce(ctx, notice))
			if got := waits(g); got != c.waits {
				t.Errorf("waiting for the open load is %v", got)
			}
			notice.Stage = ledger.Loaded
			if sure(0, n.Ledger.Announce(ctx, notice)); waits(g) {
				t.Error("it still waits after the load has ended")
			}
		})
	}
}
