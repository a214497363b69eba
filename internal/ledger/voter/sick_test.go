package voter

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
)

// hangMarks makes a member's next mark wait for its disk, as a pipe does for its reader.
func (c *cluster) hangMarks(node piece.Node) {
	_, t := c.voters[node].known()
	c.until("the first mark is written, which would replace the pipe", func() bool { return t.mark() > 0 })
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

// urgeLeader reports whether a node's member leads, and if not has the one that does hand over to it.
func (c *cluster) urgeLeader(node piece.Node) (leads bool) {
	leader, _ := c.roles()
	memberList, t := c.voters[leader].known()
	var child *process
	t.set(func() { child = t.child })
	for _, m := range memberList.voters() {
		if m.Node == node && leader != node && child != nil {
			_, _ = child.call(c.ctx, "Change", Step{handOver, m}) // an election may have come between
		}
	}
	return leader == node
}

func TestAMemberWhoseDiskHangsIsReplacedEvenIfItLeads(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, leads := range map[string]bool{"a follower": false, "the leader": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startCluster(t, "a/0", "a/1", "b/0", "c/0")
			c.write("a/1", "before")
			votes := func(node piece.Node) bool {
				return slices.ContainsFunc(c.voters["b/0"].Standings(c.ctx), func(s Standing) bool { return s.Node == node && !s.Learner })
			}
			sick, heir := piece.Node("a/0"), piece.Node("a/1")
			c.until("site a has a voter in the case's role, and a learner", func() bool {
				if votes(heir) { // a busy machine can move the vote
					sick, heir = heir, sick
				}
				leader := sick
				if !leads {
					leader = "b/0"
				}
				return votes(sick) && !votes(heir) && c.status(heir).Phase == Serving && c.urgeLeader(leader)
			})
			c.hangMarks(sick)
			c.until("its neighbour has its vote", func() bool { return votes(heir) && !votes(sick) })
			c.read(heir, "before")
		})
	}
}

func TestASiteUsesAnothersMemberWhileItsOwnHasASlowDisk(t *testing.T) {
	tier.Slow(t)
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
