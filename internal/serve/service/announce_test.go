package service_test

import (
	"context"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/zeebo/xxh3"

	"braid/api"
	"braid/internal/base/piece"
	"braid/internal/ledger/tabledb"
	"braid/internal/run/load"
	"braid/internal/storage/outbox"
)

// keepTry has site a keep the last notice of a try at loading a folder into table t, as it does while it is cut off.
func (c *cluster) keepTry(dir string, stage tabledb.Stage) {
	run := tabledb.Run{Announcement: c.ledger.NewRun(c.ctx, "t"), LoaderName: "dock"}
	found := tabledb.Finding{Folder: dir, Unsearched: []tabledb.Unsearched{{Within: []uint64{xxh3.HashString(dir)}}}}
	notice := tabledb.Notice{Run: run, Table: "t", Loader: "a/0", Stage: stage, Found: []tabledb.Finding{found}}
	must(0, c.boxes["a/0"].Keep(c.ctx, outbox.PendingNotice{Notice: notice, User: "admin", Administrator: true}))
}

// repeat loads a folder as the loader of keepTry. The site begins to deliver its notices only once that has offered its files.
func (c *cluster) repeat(dir string, skipLoaded bool) {
	deliver := sync.OnceFunc(c.deliver)
	must(load.Files(c.ctx, c.admin("a"), c.pool, load.Spec{Table: "t", Paths: []string{dir}, Loader: "dock", SkipLoaded: skipLoaded, Progress: func(load.Progress) { deliver() }}))
}

// deliver runs the outboxes until the test ends.
func (c *cluster) deliver() {
	ctx, stop := context.WithCancel(c.ctx)
	var running sync.WaitGroup
	c.t.Cleanup(func() { stop(); running.Wait() })
	for _, box := range c.boxes {
		running.Go(func() { box.Run(ctx) })
	}
}

// owing counts the open and the failed loads of table t, once the ledger has all of site a's notices.
func (c *cluster) owing() int {
	must(0, outbox.Flush(c.ctx, c.Mesh("a/0"), "a", "t"))
	table := must(c.ledger.Table(c.ctx, "t"))
	return len(table.Loading) + len(table.Failures("a"))
}

func TestASuccessMakesGoodTheEarlierTriesWhoseNoticesItOvertook(t *testing.T) {
	for name, story := range map[string]struct {
		play  func(c *cluster, dir string)
		owing int
	}{
		"killed": {play: func(c *cluster, dir string) {
			c.keepTry(dir, tabledb.Searching)
			c.repeat(dir, false)
		}},
		"failed, and the repeat's rows are dropped": {play: func(c *cluster, dir string) {
			c.keepTry(dir, tabledb.GaveUp)
			c.repeat(dir, false)
			must(c.ledger.DropAsOf(c.ctx, "t", tabledb.Selection{Partition: "day=0"}, 0))
		}},
		"the repeat skips every file": {play: func(c *cluster, dir string) {
			must(c.load("a", "t", days(c.t, 2)))
			c.keepTry(dir, tabledb.Searching)
			c.keepTry(dir, tabledb.GaveUp)
			c.repeat(dir, true)
		}},
		"a later try and another folder stay owed": {owing: 2, play: func(c *cluster, dir string) {
			c.keepTry(c.t.TempDir(), tabledb.Searching)
			c.repeat(dir, false)
			c.keepTry(dir, tabledb.GaveUp)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "a/0", "a/1")
			story.play(c, days(t, 2))
			if got := c.owing(); got != story.owing {
				t.Errorf("%d loads are open or have failed, want %d", got, story.owing)
			}
		})
	}
}

func (c *cluster) command() *api.LoadCommand {
	return &api.LoadCommand{Id: string(c.ledger.NewRun(c.ctx, "t")), Loader: "dock"}
}

func (c *cluster) tell(node piece.Node, command *api.LoadCommand, stage api.LoadStage) *api.Load {
	ctx, at := c.direct(node)
	found := []*api.FoundPartition{{Name: "day=7", Files: []*api.FoundFile{{Path: 1, Stamp: xxh3.HashString(command.Id)}}}}
	return must(at.AnnounceLoad(ctx, &api.AnnounceLoadRequest{Table: "t", Site: "a", Command: command, Stage: stage, Found: found}))
}

func TestASuccessThatIsReadLateDoesNotMakeGoodALaterCommand(t *testing.T) {
	for name, before := range map[string][]api.LoadStage{
		"its announcement is open":       {api.LoadStage_SEARCHING},
		"its announcement has ended":     {api.LoadStage_SEARCHING, api.LoadStage_LOADED},
		"it overtakes its first notices": nil,
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "a/0", "a/1")
			must(c.load("a", "t", days(t, 1)))
			first, second := c.command(), c.command()
			c.tell("a/0", second, api.LoadStage_GAVE_UP)
			for _, stage := range before {
				c.tell("a/0", first, stage)
			}
			c.tell("a/1", first, api.LoadStage_LOADED) // this node was paused with the request unread
			c.deliver()
			if got := c.owing(); got != 1 {
				t.Errorf("%d loads are open or have failed, want the later one", got)
			}
		})
	}
}

func TestALoaderOfAnotherReleaseOwesItsPartitionsAndPaysNothing(t *testing.T) {
	c := start(t, "a/0")
	must(c.load("a", "t", days(t, 1)))
	run := func(stages ...api.LoadStage) {
		command := &api.LoadCommand{Id: string(c.ledger.NewRun(c.ctx, "t"))}
		for _, stage := range stages {
			must(c.admin("a").AnnounceLoad(c.ctx, &api.AnnounceLoadRequest{Table: "t", Command: command, Stage: stage, Found: []*api.FoundPartition{{Name: "day=7"}}}))
		}
	}
	if run(api.LoadStage_SEARCHING, api.LoadStage_LOADED); c.owing() != 0 {
		t.Error("its success is owed")
	}
	run(api.LoadStage_SEARCHING, api.LoadStage_GAVE_UP)
	if run(api.LoadStage_SEARCHING, api.LoadStage_LOADED); c.owing() != 1 {
		t.Error("its failure is not owed")
	}
}

func TestALoaderIsToldToRunAgainThoughItsSuccessIsKeptForLater(t *testing.T) {
	c := startWithPatience(t, time.Second, "a/0", "a/1")
	record := func(id string, stage tabledb.Stage) tabledb.Balance {
		found := tabledb.Finding{Partition: "day=7", Listed: []tabledb.FoundFile{{Path: 1, Stamp: xxh3.HashString(id)}}}
		run := tabledb.Run{Announcement: piece.Owner(id), LoaderName: "dock"}
		return must(c.ledger.Announce(c.ctx, tabledb.Notice{Run: run, Table: "t", Loader: "a/0", Stage: stage, Found: []tabledb.Finding{found}}))
	}
	failed, repeat := c.command(), c.command()
	record(failed.Id, tabledb.GaveUp) // too late for the repeat to pay

	var refused atomic.Bool
	c.refuses.Store(new(func(key string) bool {
		its := strings.Contains(key, repeat.Id)
		refused.CompareAndSwap(false, its)
		return its
	}))
	var again string
	for !refused.Load() { // on a slow machine, the patience may end before the write
		again = c.tell("a/0", repeat, api.LoadStage_LOADED).Again
	}
	if again == "" {
		t.Fatal("the loader was not told to run again, so jobs would wait for its next command")
	}
	if left := record(again, tabledb.Loaded); len(left.Owing) > 0 || left.Again != "" {
		t.Errorf("the second run has left %+v", left)
	}
}
