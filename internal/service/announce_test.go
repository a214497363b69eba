package service_test

import (
	"context"
	"sync"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/load"
	"braid/internal/mesh/meshtest"
	"braid/internal/outbox"
)

// keepTry has site a keep the last notice of a try at loading a folder into table t, as it does while it is cut off.
func (c *cluster) keepTry(dir string, stage ledger.Stage) {
	root := uint32(load.PathHash(dir))
	run := ledger.Run{Announcement: c.ledger.NewRun(c.ctx, "t"), Roots: []uint32{root}, Arguments: root}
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

func TestARefusalOfLoadedFilesMakesGoodTheEarlierTriesWhoseNoticesItOvertook(t *testing.T) {
	c := start(t, "a/0")
	must(c.load("a", "t", days(t, 1)))
	copied := t.TempDir()
	write(copied, "day=9/log.csv", "kg\n0\n")
	write(copied, "day=0/log.csv", "kg\n0\n")
	c.keepTry(copied, ledger.Searching)
	before, refusal := must(c.ledger.Table(c.ctx, "t")).Version, make(chan error, 1)
	go func() { _, err := c.load("a", "t", copied); refusal <- err }()
	meshtest.Eventually(t, "the ledger has refused the load", func() bool {
		table := must(c.ledger.Table(c.ctx, "t"))
		return table.Version > before && len(table.Loading) == 0
	})
	c.deliver()
	if err := <-refusal; err == nil || c.owing() > 0 {
		t.Errorf("%d loads are open or have failed after the answer %v", c.owing(), err)
	}
}
