package voter

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/ledger/kv"
	"braid/internal/mesh"
)

func TestASiteLogOutlivesAPowerCut(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	for _, size := range []int{1, 2, 3} {
		t.Run(fmt.Sprint(size, " nodes"), func(t *testing.T) {
			t.Parallel()
			s := startSite(t, size)
			stop := s.keepWriting("a/0")
			s.write()
			s.kill(s.nodes...)
			stop()
			s.start(s.nodes...)
			s.wantWhole()
		})
	}
}

func TestEitherOfTwoNodesGoesOnAloneWithEveryWrite(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 2)
	for _, victim := range s.nodes {
		stop := s.keepWriting(victim)
		s.write()
		s.kill(victim)
		stop()
		s.wantWhole()
		if victim == "a/1" {
			s.wipe(victim)
		}
		s.start(victim)
		s.settle(2)
	}
	s.wantWhole()
}

func TestANodeThatWasLeftBehindDoesNotGoOnAlone(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 2)
	s.kill("a/0")
	s.write()
	s.kill("a/1")
	s.start("a/0")
	if err := s.logs["a/0"].replaceVoters(s.ctx); !errors.Is(err, errAwaitingVoters) {
		t.Fatalf("a node that lacks a write gives %v, want it to wait", err)
	}
	s.start("a/1")
	s.wantWhole()
}

func TestANodeWithAnEmptyDiskWaitsForTheOneThatHasEveryWrite(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 2)
	s.write()
	s.kill(s.nodes...)
	s.wipe("a/0")
	s.start("a/0")
	if err := s.logs["a/0"].replaceVoters(s.ctx); !errors.Is(err, errAwaitingVoters) {
		t.Fatalf("a node with an empty disk gives %v, want it to wait", err)
	}
	s.start("a/1")
	s.wantWhole()
}

func TestThreeNodesCanLoseTwoInTurn(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 3)
	stop := s.keepWriting("a/2")
	s.kill("a/0")
	s.settle(2)
	s.kill("a/1")
	s.write()
	s.wipe("a/0")
	s.start("a/0", "a/1")
	s.settle(3)
	stop()
	s.wantWhole()
}

func TestSevenNodesReplaceTwoVotersAndADrainedOne(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 7)
	voters := s.settle(5)
	stop := s.keepWriting(voters[4])
	s.kill(voters[:2]...)
	s.write()
	s.settle(5)
	s.wipe(voters[0])
	s.start(voters[:2]...)
	s.Mesh(voters[2]).Enact(mesh.StatusChange{Name: string(voters[2]), Standing: mesh.Draining, Count: 1})
	if left := s.settle(3); slices.Contains(left, voters[2]) {
		t.Errorf("the log is on %v, though %s is being drained", left, voters[2])
	}
	stop()
	s.wantWhole()
}

func TestALoneNodeWithAnOldOrEmptyDiskBeginsANewEpoch(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 1)
	s.write()
	s.kill("a/0")
	old := s.disk("a/0") + ".old"
	s.check(os.RemoveAll(s.disk("a/0") + "/site-log/" + socketDir))
	s.check(os.CopyFS(old, os.DirFS(s.disk("a/0"))))
	s.start("a/0")
	s.wantWhole()
	s.kill("a/0")
	s.wipe("a/0")
	s.check(os.Rename(old, s.disk("a/0")))
	s.start("a/0")
	if s.wantNewEpoch(); s.missing() != 1 {
		t.Errorf("the log lacks %d writes, want just the one that the old disk lacked", s.missing())
	}
	s.kill("a/0")
	s.wipe("a/0")
	s.start("a/0")
	if s.wantNewEpoch(); len(s.epochs) != 3 {
		t.Errorf("the log has had the epochs %v, want three", s.epochs)
	}
}

func TestALogWaitsForMostVotersUntilTheyAreLostForGood(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 3)
	s.write()
	s.kill(s.nodes...)
	s.wipe("a/0")
	s.check(os.RemoveAll(s.memoOf("a/0"))) // with that, a/2 could prove whole whenever it happened not to lag
	s.start("a/0", "a/2")
	if err := s.logs["a/0"].replaceVoters(s.ctx); !errors.Is(err, errAwaitingVoters) {
		t.Fatalf("with one voter lost and one down the lead gives %v, want it to wait", err)
	}
	brief, cancel := context.WithTimeout(s.ctx, time.Second)
	defer cancel()
	if err := s.put(brief, s.anyLog().Store()); !errors.Is(err, kv.ErrUnavailable) {
		t.Fatalf("a write without most voters gives %v", err)
	}
	s.Mesh("a/0").Enact(mesh.StatusChange{Name: "a/1", Standing: mesh.Removed, Count: 1})
	s.wantNewEpoch()
	s.settle(2)
}

func TestSeatsAtASiteFollowItsSizeAndRacks(t *testing.T) {
	var r roster
	for i, rack := range []string{"x", "x", "x", "y", "y", "z", ""} {
		r = append(r, mesh.Member{Node: piece.Node(fmt.Sprint("a/", i)), Rack: rack, Alive: true, Voter: i == 0})
	}
	if got, want := r.founders("a/1"), []piece.Node{"a/2", "a/3", "a/5", "a/6", "a/0"}; !slices.Equal(got, want) {
		t.Errorf("the founders are %v, want %v", got, want)
	}
	stuck := []health{
		{Standing: Standing{Member{Seat: 1, Node: "a/0"}, Serving}, Leader: true},
		{Standing: Standing{Member{Seat: 2, Node: "a/1"}, Serving}},
		{Standing: Standing{Member{3, "a/2", true}, Learning}, For: deadAfter},
	}
	if _, short := r[:5].seating(stuck); !short {
		t.Error("a learner that makes no progress keeps other nodes from trying")
	}
	// Five voters are on three nodes of one rack and two of another, and the leader is in the first.
	var members []health
	for i := range 5 {
		members = append(members, health{Standing: Standing{Member{Seat: MemberID(i + 1), Node: r[i].Node}, Serving}, Leader: i == 0})
	}
	for steps := 0; ; steps++ {
		step, short := r.seating(members)
		at := slices.IndexFunc(members, func(h health) bool { return h.Member == step.Member })
		var nodes []piece.Node
		for _, h := range members {
			nodes = append(nodes, h.Node)
		}
		switch {
		case steps > 10:
			t.Fatalf("the seats never come to rest: %v", nodes)
		case short:
			members = append(members, health{Standing: Standing{Member{MemberID(10 + steps), r.free(nodes, "")[0], true}, Serving}})
		case step.Act == promote:
			members[at].Learner = false
		case step.Act == remove:
			members = slices.Delete(members, at, at+1)
		case len(nodes) != 5 || !slices.Contains(nodes, "a/5") || !slices.Contains(nodes, "a/6"):
			t.Fatalf("the log stays on %v, want five nodes in all four racks", nodes)
		default:
			return
		}
	}
}

func TestALoneNodeWhoseLogIsCorruptBeginsANewEpoch(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 1)
	s.write()
	s.kill("a/0")
	s.check(os.WriteFile(databaseIn(s.disk("a/0")+"/site-log"), bytes.Repeat([]byte("rot!"), 1<<14), 0o600))
	s.start("a/0")
	s.wantNewEpoch()
}

// Etcd saves that an entry is committed only with the next one, and here the vote is the last.
func TestANodeThatHasJustGotItsVoteCanGoOnAlone(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := startSite(t, 2)
	s.kill("a/1")
	s.write()
	s.start("a/1")
	s.settle(2)
	s.kill("a/0")
	s.wantWhole()
}

func TestAFounderGoesOnAloneIfTheOtherNeverStarts(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	s := newSite(t, 2)
	s.start("a/0")
	l, own := s.logs["a/0"], Member{Seat: newSeat(), Node: "a/0"}
	founders := newMemberList(l.nextOrigin(Origin{}), 0, []Member{own, {Seat: newSeat(), Node: "a/1"}})
	s.check(l.claim(s.ctx, founders))
	s.check(l.voter.invite(s.ctx, own, founders))
	s.wantWhole()
}
