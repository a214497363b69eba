package publish_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"braid/internal/base/piece"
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
