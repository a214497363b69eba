package voter

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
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

func TestAMemberWhoseDiskHangsIsReplacedEvenIfItLeads(t *testing.T) {
	t.Parallel()
	for name, leads := range map[string]bool{"a follower": false, "the leader": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "a/0", "a/1", "b/0", "b/1", "c/0", "c/1")
			c.write("a/1", "before")
			sick, _ := c.roles()
			if !leads {
				sick = map[piece.Site]piece.Node{"a": "b/0", "b": "c/0", "c": "a/0"}[sick.Site()]
			}
			heir := piece.Node(sick.Site() + "/1")
			c.hangMarks(sick)
			c.until("its neighbour has its vote", func() bool {
				return slices.ContainsFunc(c.voters[heir].Standings(c.ctx), func(s Standing) bool { return s.Node == heir && !s.Learner })
			})
			c.read(heir, "before")
		})
	}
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

func TestAVoteIsNeededOnlyWhileTheOthersAreNoMajority(t *testing.T) {
	t.Parallel()
	c := startCluster(t, "a/0", "b/0", "c/0")
	needs := func(node piece.Node) bool { return c.voters["a/0"].NeedsVoteOf(c.ctx, node) }
	c.until("any one can be spared", func() bool { return !needs("a/0") && !needs("b/0") })
	c.kill("c/0")
	c.until("the two that are left are needed", func() bool { return needs("a/0") && needs("b/0") })
	if needs("a/1") {
		t.Error("a node without a vote is needed")
	}
}
