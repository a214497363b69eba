package publish_test

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/sitelog"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/publish"
)

func TestASitesBacklogOfLoadsAndFailuresTakesOneWrite(t *testing.T) {
	c := newCluster(t)
	for i := range 12 {
		c.load(c.b, fmt.Sprint("good ", i), "day=1")
		offer := tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name("bad", i), Partition: fmt.Sprint("day=", 2+i%3)}}}
		ok(0, c.b.Log.AbandonLoad(c.ctx, ok(c.b.Log.BeginLoad(c.ctx, "t", "b/0", offer)).ID))
	}
	writes := func() int64 { return ok(c.member.Get(c.ctx, tabledb.VersionPrefix+id)).Kvs[0].Version }
	before := writes()
	for range 2 { // as a second lead would
		ok(0, c.b.Log.Publisher.Flush(c.ctx, id))
		c.same([]any{writes() - before, c.published(), c.table().Failures("b")[0].Partitions}, []any{1, 14, []string{"day=2", "day=3", "day=4"}})
	}
}

func TestOneTablesBacklogDoesNotDelayAnothers(t *testing.T) {
	c := newCluster(t)
	loadU := func(file string) {
		offer := tabledb.Offer{Sources: []tabledb.Source{{ID: piece.Name(file)}}}
		split := piece.Split{File: piece.File{Hash: piece.Hash{file[0]}, Size: 1}, Rows: 1}
		ok(c.b.Log.CommitLoad(c.ctx, ok(c.b.Log.BeginLoad(c.ctx, "u", "b/0", offer)), numbers, []piece.Split{split}))
	}
	loadU("first")
	c.inPieces()
	for i := range 20 {
		c.load(c.b, fmt.Sprint(i), "day=1")
	}
	ctx, stop := context.WithCancel(c.ctx)
	merging, hasBegun := context.WithCancel(ctx)
	var leading sync.WaitGroup
	defer leading.Wait()
	defer stop()
	leading.Go(func() {
		publish.Config{Ledger: c.b, Splice: func(context.Context, piece.Owner, []piece.Column, []tabledb.Stretch) ([]piece.Split, error) {
			hasBegun()
			<-ctx.Done()
			return nil, ctx.Err()
		}}.Run(ctx)
	})
	<-merging.Done()
	loadU("second")
	for u := ok(c.a.Table(c.ctx, "u")); len(u.Loads) < 2; u = ok(c.a.Table(c.ctx, "u")) {
		c.awaitVersionAfter(u)
	}
}

// fallBehind gives site b a backlog with a new partition and a seal in it. Four loads make a batch.
func (c cluster) fallBehind(loads int) {
	c.b.Log.Publishing.BatchLoads = 4
	for i := range loads {
		c.load(c.b, fmt.Sprint(i), fmt.Sprint("day=2027-01-0", 1+2*i/loads))
	}
	ok(0, c.b.Log.Seal(c.ctx, "t", "day=2027-01-02"))
}

// M5601. Only the last two batches' worth may go one by one.
func TestABacklogIsPublishedAsBatchesWhoeverAsks(t *testing.T) {
	for _, loads := range []int{20, 40} {
		t.Run(fmt.Sprint(loads), func(t *testing.T) {
			c := newCluster(t)
			c.fallBehind(loads)
			c.same(errors.Is(c.b.Log.Publishing.FlushUpTo(c.ctx, id, sitelog.WholeTail), sitelog.ErrBehind), true)
			c.leading(c.b)
			ok(0, c.b.Log.Publisher.Flush(c.ctx, id)) // as a listing or a job would
			single := len(tabledb.Except(c.table().Loads[2:], func(l tabledb.Load) bool { return l.Members > 0 }))
			c.same([]any{c.published(), len(c.table().Seals), single <= 8}, []any{2 + loads, 1, true})
		})
	}
}

func TestANewLeadDoesNotMergeABacklogAgain(t *testing.T) {
	c := newCluster(t)
	c.fallBehind(20)
	s := ok(c.b.Log.Publishing.Read(c.ctx, id))
	ok(0, c.b.Log.Batches().Make(c.ctx, keepSplits, s.Table, s.Unpublished()[:18]))
	var spliced atomic.Int64
	ctx, stop := context.WithCancel(c.ctx)
	var leading sync.WaitGroup
	leading.Go(func() {
		publish.Config{Ledger: c.b, Splice: func(ctx context.Context, id piece.Owner, columns []piece.Column, rows []tabledb.Stretch) ([]piece.Split, error) {
			spliced.Add(int64(len(rows)))
			return keepSplits(ctx, id, columns, rows)
		}}.Run(ctx)
	})
	c.await(func(t tabledb.Table) bool { return len(t.Seals) == 1 })
	stop()
	leading.Wait()
	c.same([]any{c.published(), c.table().Loads[2].Members, spliced.Load() <= 2}, []any{22, 18, true})
}

// N736. Each commit asks. The first question has looked at the loads, so a later one must not see what is changed behind its back.
func TestWhetherLoadsAreDueIsFoundWithOneLookAtEach(t *testing.T) {
	c := newCluster(t)
	c.inPieces()
	for i := range 20 {
		c.load(c.b, fmt.Sprint(i), "day=1")
	}
	s := ok(c.b.Log.Publishing.Read(c.ctx, id))
	now := s.Tail.Loads[0].Committed.Add(time.Second)
	c.same(s.IsDue(now), false)

	c.load(c.b, "next", "day=1")
	s = ok(c.b.Log.Publishing.Read(c.ctx, id))
	s.Tail.Loads = slices.Clone(s.Tail.Loads)
	for i := range len(s.Tail.Loads) - 1 {
		s.Tail.Loads[i].Partitions = []tabledb.Partition{{Name: "day=9", Files: 1, Rows: 1}}
	}
	c.same(s.IsDue(now), false)
	c.load(c.b, "new", "day=2")
	c.same([]bool{ok(c.b.Log.Publishing.Read(c.ctx, id)).IsDue(now), s.IsDue(now)}, []bool{true, false})
}
