package voter

import (
	"bytes"
	"context"
	"errors"
	"os"
	"path/filepath"
	"sync"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
)

// Both restores are of one backup, so the second ledger uses the first one's revisions again.
func TestANodeThatRunsThroughASecondRestoreMustStartAfresh(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCluster(t, "a/0", "a/1")
	c.memo = true
	c.start("a/0", "a/1")
	c.write("a/1", "saved")
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	restore := func() {
		c.kill("a/0")
		c.check(Restore(c.data("a/0"), filepath.Dir(c.data("a/0")), "a/0", bytes.NewReader(backup.Bytes())))
		c.start("a/0")
	}
	restore()
	c.write("a/1", "only in the first")
	if len(c.voters["a/1"].failed) > 0 {
		t.Fatal("the first restore stopped the node")
	}
	restore()
	var reading sync.WaitGroup
	defer reading.Wait()
	ctx, cancel := context.WithCancel(c.ctx)
	defer cancel()
	reading.Go(func() {
		if _, err := c.collection("a/1").Get(ctx, "saved"); err == nil {
			t.Error("the node read from the second ledger")
			cancel()
		}
	})
	if err := c.voters["a/1"].Watch(ctx); !errors.Is(err, ErrRestoredAgain) {
		t.Errorf("the node ended with %v", err)
	}
}

func TestAnAbandonedRestoreWithAHigherEraStopsAndTheWorkingLedgerGoesOn(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := newCluster(t, "a/0", "b/0", "c/0", "d/0")
	c.memo = true
	c.start("a/0", "b/0", "c/0")
	c.write("a/0", "saved")
	var backup bytes.Buffer
	c.check(c.voters["a/0"].Backup(c.ctx, &backup))
	c.kill("a/0", "b/0", "c/0")
	c.check(os.MkdirAll(filepath.Dir(c.data("d/0")), 0o700))
	c.check(Restore(c.data("d/0"), "", "d/0", bytes.NewReader(backup.Bytes())))
	seat, abandoned, err := readSeat(c.data("d/0"), "d/0")
	abandoned.Era += 24 * 60
	c.check(errors.Join(err, writeSeat(c.data("d/0"), seat, abandoned)))
	c.check(Restore(c.data("b/0"), filepath.Dir(c.data("b/0")), "b/0", &backup))
	c.start("b/0", "a/0", "c/0")
	for _, node := range []piece.Node{"b/0", "a/0", "c/0"} {
		c.settle(node, 3)
	}
	c.write("a/0", "confirmed")

	c.start("d/0")
	if err := c.voters["d/0"].Watch(c.ctx); err == nil {
		t.Fatal("the abandoned restore's node did not stop")
	}
	c.kill("a/0", "b/0", "d/0")
	c.start("a/0")
	c.read("a/0", "confirmed")
}
