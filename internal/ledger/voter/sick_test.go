package voter

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"braid/internal/piece"
)

// hangMarks makes a member's next mark wait for its disk, as a pipe does for its reader.
func (c *cluster) hangMarks(node piece.Node) {
	path := filepath.Join(c.data(node), marksFile)
	c.check(errors.Join(syscall.Mkfifo(path+".pipe", 0o600), os.Link(path+".pipe", path+".next"), os.Rename(path+".next", path)))
	rescue := filepath.Join(c.t.TempDir(), "pipe")
	c.check(os.Rename(path+".pipe", rescue))
	c.t.Cleanup(func() {
		reader, _ := os.OpenFile(rescue, os.O_RDONLY|syscall.O_NONBLOCK, 0)
		c.kill(node)
		reader.Close()
	})
}

func TestAMemberWhoseDiskHangsIsLeftByItsSiteAndReplaced(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0", "a/1", "b/0", "c/0")
	c.write("a/1", "before")
	c.hangMarks("a/0")
	c.until("a/1 has its vote", func() bool {
		for _, s := range c.voters["b/0"].Standings(c.ctx) {
			if s.Node == "a/1" && !s.Learner {
				return true
			}
		}
		return false
	})
	c.read("a/1", "before")
}

func TestASiteUsesAnothersMemberWhileItsOwnHasASlowDisk(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	c.write("a/0", "before")
	_, own := c.voters["a/0"].known()
	c.until("a/0 has left its member", func() bool {
		own.set(func() {
			for range slowMarks {
				own.noteMark(slowAfter + time.Second)
			}
		})
		return c.voters["a/0"].finder.using() != "a/0"
	})
	c.write("a/0", "meanwhile")
	c.until("it has come back", func() bool { return c.voters["a/0"].finder.using() == "a/0" })
}
