package ledger_test

import (
	"context"
	"fmt"
	"sync"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func shipped(n int) tabledb.Source {
	return at(uint64(1+n)*0x9e3779b97f4a7c15, "day=1", fmt.Sprint("rows ", n))
}

// shipBatches has site a confirm so many batches of 40 loads, and publish them.
func (f fixture) shipBatches(count int) {
	f.add("a", plainly, at(1, "day=1", "first"))
	f.shipMoreBatches(count)
}

func (f fixture) shipMoreBatches(count int) {
	keep := func(_ context.Context, _ piece.Owner, _ []piece.Column, rows []tabledb.Stretch) (splits []piece.Split, _ error) {
		for _, s := range rows {
			splits = append(splits, s.Split)
		}
		return splits, nil
	}
	for n := range 40 * count {
		if f.confirm("a", plainly, shipped(n)); n%40 == 39 {
			s := ok(f.Log.Publishing.Read(f.ctx, tabledb.TableID("t")))
			ok(0, f.Log.Batches().Make(f.ctx, keep, s.Table, s.Unpublished()))
			ok(0, f.Log.Publisher.Flush(f.ctx, s.Tail.ID))
		}
	}
	f.same(len(f.table().Loads), 1+count)
}

func TestANewFileIsComparedWithNoBatchsListAndALoadedOneIsFound(t *testing.T) {
	f := setUp(t)
	f.shipBatches(3)
	ok(f.offer("a", plainly, shipped(1000)))
	before := f.disks.Reads()
	f.same(len(ok(f.offer("a", plainly, shipped(1001))).Sources), 1)
	found := []tabledb.Finding{{Partition: "day=1", Listed: []tabledb.FoundFile{{Path: 12345}}}} // a search has yet to read its bytes
	ok(f.Log.Announce(f.ctx, tabledb.Notice{Run: tabledb.Run{Announcement: ok(f.Log.NewRun(f.ctx, "t", false))}, Table: "t", Loader: "a/0", Stage: tabledb.Found, Found: found}))
	f.same(f.disks.Reads(), before)

	moved := shipped(50)
	moved.Fingerprint.Paths, moved.ID = []uint64{7}, piece.Name("moved")
	f.same(ok(f.offer("a", plainly, shipped(50))).ID, "")
	f.is(errOf(f.offer("a", plainly, moved)), core.ErrInvalid)
	f.is(errOf(f.offer("b", plainly, moved)), core.ErrInvalid)
}

// N736. The commands were open while their site published an outage's batches, one of which has the last one's file.
func TestFailedCommandsShareOneReadingOfEachBatchsList(t *testing.T) {
	for _, batches := range []int{1, 3} {
		t.Run(fmt.Sprint(batches), func(t *testing.T) {
			f := setUp(t)
			f.add("a", plainly, at(1, "day=1", "first"))
			var open []tabledb.Loading
			for _, n := range []int{1000, 1001, 1002, 7} {
				open = append(open, ok(f.offer("a", plainly, shipped(n))))
			}
			f.shipMoreBatches(batches)
			ok(0, f.Log.AbandonLoad(f.ctx, open[0].ID))
			before := f.disks.Reads()
			ok(0, f.Log.AbandonLoad(f.ctx, open[1].ID))
			ok(0, f.Log.AbandonLoad(f.ctx, open[2].ID))
			f.same(f.disks.Reads(), before)

			ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{}))
			ok(0, f.Log.AbandonLoad(f.ctx, open[3].ID))
			f.same(len(f.tail("a").Owed.Partitions), 0)
		})
	}
}

// M3650. It needs the race detector to fail every time.
func TestLoadersThatOfferFilesOfSeveralBatchesShareNothingThatChanges(t *testing.T) {
	f := setUp(t)
	f.shipBatches(3)
	var loaders sync.WaitGroup
	for n := range 8 {
		loaders.Go(func() {
			begun := ok(f.Log.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{shipped(n), shipped(40 + n), shipped(80 + n), shipped(1000 + n)}}))
			if len(begun.Sources) != 1 {
				t.Errorf("%d files are new, want 1", len(begun.Sources))
			}
			ok(f.commit(begun, numbers))
		})
	}
	loaders.Wait()
	f.same(f.rows("t"), 1+120+8)
}
