package service_test

import (
	"context"
	"net/http"
	"sync"
	"testing"
	"time"

	"braid/api"
	"braid/internal/ledger"
	"braid/internal/load"
	"braid/internal/mesh/meshtest"
	"braid/internal/outbox"
	"braid/internal/piece"
)

// keepTry has site a keep the last notice of a try at loading a folder into table t, as it does while it is cut off.
func (c *cluster) keepTry(dir string, stage ledger.Stage) {
	c.keepRun(c.ledger.NewRun(c.ctx, "t"), dir, stage)
}

// keepRun takes the try's id. A site that is cut off gives all its tries ids of one version, so only their times show their order.
func (c *cluster) keepRun(id piece.Owner, dir string, stage ledger.Stage) {
	root := uint32(load.PathHash(dir))
	run := ledger.Run{Announcement: id, Roots: []uint32{root}, Arguments: root}
	notice := ledger.Notice{Run: run, Table: "t", Loader: "a/0", Stage: stage, Began: time.Now(), Found: []ledger.Finding{{Folder: dir, Files: []uint32{1}, Unsure: true}}}
	must(0, c.boxes["a/0"].Keep(c.ctx, outbox.Letter{Notice: notice, User: "admin", Administrator: true}))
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
			c.keepTry(dir, ledger.Searching)
			must(c.load("a", "t", dir))
		}},
		"failed, and the repeat's rows are dropped": {play: func(c *cluster, dir string) {
			c.keepTry(dir, ledger.GaveUp)
			must(c.load("a", "t", dir))
			must(c.ledger.DropAsOf(c.ctx, "t", ledger.Selection{Partition: "day=0"}, 0))
		}},
		"the repeat skips every file": {play: func(c *cluster, dir string) {
			must(c.load("a", "t", days(c.t, 2)))
			c.keepTry(dir, ledger.Searching)
			c.keepTry(dir, ledger.GaveUp)
			must(load.Files(c.ctx, c.admin("a"), c.pool, load.Spec{Table: "t", Paths: []string{dir}, SkipLoaded: true}))
		}},
		"a later try and another folder stay owed": {owing: 2, play: func(c *cluster, dir string) {
			c.keepTry(c.t.TempDir(), ledger.Searching)
			must(c.load("a", "t", dir))
			c.keepTry(dir, ledger.GaveUp)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			c := start(t, "a/0", "a/1")
			story.play(c, days(t, 2))
			c.deliver()
			if got := c.owing(); got != story.owing {
				t.Errorf("%d loads are open or have failed, want %d", got, story.owing)
			}
		})
	}
}

func TestASuccessThatWaitsForASlowNodeDoesNotMakeGoodALaterTry(t *testing.T) {
	c := start(t, "a/0", "a/1")
	must(c.load("a", "t", days(t, 1)))
	dir, id := t.TempDir(), c.ledger.NewRun(c.ctx, "t")
	tryLater := sync.OnceFunc(func() { c.keepRun(id, dir, ledger.GaveUp) })
	for _, node := range c.nodes { // the method makes this pattern win over the outbox's own
		c.Mesh(node).Handle("POST /call/outbox.List", http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
			tryLater()
			w.WriteHeader(http.StatusServiceUnavailable)
		}))
	}
	c.keepTry(dir, ledger.Searching)
	root := uint32(load.PathHash(dir))
	command := &api.LoadCommand{Id: string(c.ledger.NewRun(c.ctx, "t")), Roots: []uint32{root}, Arguments: root}
	success := &api.AnnounceLoadRequest{Table: "t", Command: command, Stage: api.LoadStage_LOADED, Found: []*api.FoundPartition{{Name: "day=0"}}}
	must(c.admin("a").AnnounceLoad(c.ctx, success, time.Now()))
	c.deliver()
	if got := c.owing(); got != 1 {
		t.Errorf("%d loads are open or have failed, want the later one", got)
	}
}

// refuseBehindANotice has a copy of a loaded file refused, while the site keeps the notice of an earlier try at its folder.
// It counts the loads that are owed afterwards.
func (c *cluster) refuseBehindANotice(meanwhile func(dir string, id piece.Owner)) int {
	must(c.load("a", "t", days(c.t, 1)))
	copied := c.t.TempDir()
	write(copied, "day=9/log.csv", "kg\n0\n")
	write(copied, "day=0/log.csv", "kg\n0\n")
	c.keepTry(copied, ledger.Searching)
	before, id, refusal := must(c.ledger.Table(c.ctx, "t")).Version, c.ledger.NewRun(c.ctx, "t"), make(chan error, 1)
	go func() { _, err := c.load("a", "t", copied); refusal <- err }()
	meshtest.Eventually(c.t, "the ledger has refused the load", func() bool {
		table := must(c.ledger.Table(c.ctx, "t"))
		return table.Version > before && len(table.Loading) == 0
	})
	meanwhile(copied, id)
	if c.deliver(); <-refusal == nil {
		c.t.Error("the copy was loaded")
	}
	return c.owing()
}

func TestARefusalOfLoadedFilesMakesGoodTheEarlierTriesWhoseNoticesItOvertook(t *testing.T) {
	if got := start(t, "a/0").refuseBehindANotice(func(string, piece.Owner) {}); got != 0 {
		t.Errorf("%d loads are open or have failed", got)
	}
}

func TestARefusalOfLoadedFilesDoesNotMakeGoodATryThatBeganAfterItsCommand(t *testing.T) {
	c := start(t, "a/0")
	if got := c.refuseBehindANotice(func(dir string, id piece.Owner) { c.keepRun(id, dir, ledger.GaveUp) }); got != 1 {
		t.Errorf("%d loads are open or have failed, want the later one", got)
	}
}
