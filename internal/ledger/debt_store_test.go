package ledger_test

import (
	"fmt"
	"testing"
	"time"

	"braid/internal/lab/tier"
	"braid/internal/ledger/tabledb"
)

func TestAttachingAFolderPaysForWhatFailedToLoadFromItAndNoMore(t *testing.T) {
	f := setUp(t)
	for partition, folder := range map[string]string{"day=1": "/shared", "day=2": "/shared/day=2", "day=3": "/shared-too"} {
		c := f.command(1)
		c.notice.Found = []tabledb.Finding{{Partition: partition, Folder: folder, Unsearched: []tabledb.Unsearched{{Within: []uint64{1}}}}}
		c.tell(tabledb.GaveUp)
	}
	ok(f.list(tabledb.Attachment{}, "x")) // which attaches /shared
	ok(0, f.tidyLogs("t", time.Time{}))
	f.same(f.owed("a"), []string{"day=3"})
}

func TestTheDebtOfOneLoaderTooManyIsKeptWithoutItsName(t *testing.T) {
	tier.Slow(t)
	f := setUp(t)
	f.load("t", "a", file{"x", "day=0"})
	run := func(loader string, stage tabledb.Stage, partition string) {
		c := f.command(1)
		c.notice.LoaderName = loader
		c.tell(stage, partition)
	}
	for pod := range 1024 {
		run(fmt.Sprint("pod", pod), tabledb.GaveUp, "day=1")
	}
	run("last", tabledb.GaveUp, "day=2")
	run("last", tabledb.Loaded, "day=2")
	f.same(f.owed("a"), []string{"day=1", "day=2"})
	ok(0, f.Forgo(f.ctx, "t", "a", tabledb.Waiver{}))
	f.same(len(f.owed("a")), 0)
}
