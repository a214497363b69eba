package voter

import (
	"errors"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"go.etcd.io/etcd/server/v3/storage/wal"
	"go.etcd.io/etcd/server/v3/storage/wal/walpb"
	"go.etcd.io/raft/v3/raftpb"
	"go.uber.org/zap"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
)

// rewindBetweenMarks puts a copy back as if no mark had been raised since it was taken.
func (c *cluster) rewindBetweenMarks(node piece.Node, rewind func()) {
	path := filepath.Join(c.data(node), marksFile)
	latest := must(readMarks(path))
	rewind()
	c.check(writeMarks(path, latest))
}

func TestALoneVotersDiskThatLacksOneWriteIsOldAndTheNewestCanBePutBack(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startAlone(t)
	rewind := c.copyDisk("a/0")
	c.write("a/0", "last")
	c.kill("a/0")
	putNewestBack := c.copyDisk("a/0")
	c.rewindBetweenMarks("a/0", rewind)
	c.start("a/0")
	c.mustNotServe("a/0")

	c.kill("a/0")
	putNewestBack()
	c.start("a/0")
	c.read("a/0", "last")
}

func TestAVoterThatHasForgottenOneWriteMakesNoQuorumWithOneThatNeverHadIt(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for name, leads := range map[string]bool{"a follower": false, "the leader": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := newCluster(t, "a/0", "b/0", "c/0")
			c.memo = true
			c.start("a/0", "b/0", "c/0")
			c.settle("a/0", 3)
			other, followers := c.roles()
			forgetful, lagging := followers[0], followers[1]
			if leads {
				forgetful, other = other, forgetful
			}
			c.awaitDatabase(forgetful)
			c.kill(lagging)
			rewind := c.copyDisk(forgetful)
			c.write(other, "acknowledged")
			c.kill(forgetful, other)
			c.rewindBetweenMarks(forgetful, rewind)
			c.start(forgetful, lagging)
			c.mustNotServe(forgetful)
			c.start(other)
			c.read(lagging, "acknowledged")
		})
	}
}

func TestALogThatIsAheadOfItsPositionServesAndIsNotedFirst(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startAlone(t)
	_, held := c.voters["a/0"].known()
	before := must(readPosition(held.config.MemoDir, held.seat))
	c.write("a/0", "last")
	c.kill("a/0")
	c.check(writePosition(held.config.MemoDir, before)) // as after a crash between the two syncs
	c.check(held.checkPosition())
	if noted := must(readPosition(held.config.MemoDir, held.seat)); noted.compare(before) <= 0 {
		t.Errorf("the position is %v, and was %v before the last write", noted, before)
	}
	c.start("a/0")
	c.read("a/0", "last")
}

func TestAPositionRisesWithEachPromiseAndNeverFalls(t *testing.T) {
	var at position
	var state *raftpb.HardState
	var last *raftpb.Entry
	for _, step := range []struct {
		what                            string
		term, vote, lastTerm, lastIndex uint64
		rises                           bool
	}{
		{"entries", 2, 0, 2, 10, true},
		{"only a commit", 2, 0, 0, 0, false},
		{"a new term", 3, 0, 0, 0, true},
		{"a vote in it", 3, 7, 0, 0, true},
		{"fewer and older entries in their place", 0, 0, 1, 6, false},
		{"the leader's own entry", 0, 0, 3, 7, true},
		{"one more", 0, 0, 3, 8, true},
		{"a next term's entry, whose state a crash has torn off", 0, 0, 4, 8, true},
		{"that state", 4, 0, 0, 0, false},
	} {
		var newState *raftpb.HardState
		var newLast *raftpb.Entry
		if step.term > 0 {
			newState = &raftpb.HardState{Term: &step.term, Vote: &step.vote}
			state = newState
		}
		if step.lastTerm > 0 {
			newLast = &raftpb.Entry{Term: &step.lastTerm, Index: &step.lastIndex}
			last = newLast
		}
		next := at.after(newState, newLast)
		if order := next.compare(at); order < 0 || order > 0 != step.rises {
			t.Errorf("%s: %v follows %v", step.what, next, at)
		}
		if at = next; at != (position{}).after(state, last) {
			t.Errorf("%s: a restart would not find %v in the log", step.what, at)
		}
	}
}

func TestAMemberAsksToBeReplacedIfTheMemosDiskHangs(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	c := startAlone(t)
	path := filepath.Join(filepath.Dir(c.data("a/0")), MemoFile)
	c.check(errors.Join(syscall.Mkfifo(path+".pipe", 0o600), os.Rename(path+".pipe", path)))
	defer func() {
		reader := must(os.OpenFile(path, os.O_RDONLY|syscall.O_NONBLOCK, 0))
		c.kill("a/0")
		reader.Close()
	}()
	c.until("it is unfit", func() bool { return c.status("a/0").Phase == Unfit })
}

func TestALogThatEndsInASnapshotIsNotJudgedByTheEntriesThatWereOverwritten(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "wal")
	log := must(wal.Create(zap.NewNop(), dir, nil))
	entry := func(term, index uint64) *raftpb.Entry { return &raftpb.Entry{Term: &term, Index: &index} }
	last := entry(2, 2)
	must(0, errors.Join(
		log.Save(&raftpb.HardState{Term: new(uint64(1))}, []*raftpb.Entry{entry(1, 1), entry(1, 2), entry(1, 3)}),
		log.Save(&raftpb.HardState{Term: last.Term, Commit: last.Index}, []*raftpb.Entry{last}),
		log.SaveSnapshot(&walpb.Snapshot{Term: last.Term, Index: last.Index, ConfState: &raftpb.ConfState{Voters: []uint64{1}}}),
		log.Close()))
	if found := must(positionOfLog(dir, 1)); found != (position{Seat: 1, Term: 2, Index: 2}) {
		t.Errorf("the log is said to end at %v", found)
	}
}
