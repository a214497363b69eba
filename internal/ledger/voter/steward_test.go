package voter

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/rpc"
	"strings"
	"testing"
	"time"

	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
)

// PretendControl stands for the leader's etcd, and notes the changes that it is asked for.
type PretendControl struct {
	members []health
	refuses act
	asked   []string
}

func (c *PretendControl) memberList() (memberList MemberList) {
	for _, h := range c.members {
		memberList.Members = append(memberList.Members, h.Member)
	}
	return memberList
}

func (c *PretendControl) Report(_ struct{}, r *Report) error {
	*r = Report{MemberList: c.memberList(), Leader: true}
	return nil
}

func (c *PretendControl) Change(step Step, r *Report) error {
	if c.asked = append(c.asked, fmt.Sprint(step.Act, " ", step.Member.Node)); step.Act == c.refuses {
		return errors.New("refused")
	}
	c.members = take(step, c.members)
	return c.Report(struct{}{}, r)
}

// firstChanges has a follower see some members for an hour, and gives the changes of its first round as the leader.
func firstChanges(t *testing.T, m *mesh.Mesh, text string, refuses act) string {
	_, members := parse(text)
	control, server := &PretendControl{members: members, refuses: refuses}, rpc.NewServer()
	if err := server.RegisterName("Control", control); err != nil {
		t.Fatal(err)
	}
	near, far := net.Pipe()
	defer near.Close()
	go server.ServeConn(far)
	answers := map[MemberID]answer{}
	for _, h := range members {
		answers[h.Seat] = answer{Seat: h.Seat, Phase: h.Phase}
	}
	s := newSteward(&tenure{Voter: &Voter{mesh: m, memberList: control.memberList()}, seat: 1, log: slog.New(slog.DiscardHandler)}, &process{calls: rpc.NewClient(near)})
	s.attend(t.Context(), control.memberList(), answers)
	for seat, start := range s.since {
		s.since[seat] = phaseStart{phase: start.phase, at: start.at.Add(-time.Hour)}
	}
	s.leader = true
	s.attend(t.Context(), control.memberList(), answers)
	return strings.Join(control.asked, ", ")
}

func TestANewLeaderReplacesALostVoterBeforeItAddsALearner(t *testing.T) {
	nodes := meshtest.Start(t, "a/1", "b/1", "c/0", "d/0", "e/0")
	mesh.Serve(nodes.Mesh("a/1"), greetMethod, func(context.Context, *greeting) (*answer, error) { return &answer{Phase: Vacant}, nil })
	for _, c := range []struct {
		why, members string
		refuses      act
		want         string
	}{
		{"both steps come in one round", "d/0* a/0- b/0- b/1? c/0 e/0", 0, "remove b/0, promote b/1"},
		{"another leader took the first", "d/0* a/0- b/1? c/0 e/0", 0, "promote b/1"},
		{"a learner that is behind gets no vote", "d/0* a/0- b/0- b/1?~ c/0 e/0", 0, "add a/1"},
		{"a refusal holds no other site up", "d/0* a/0- b/1? c/0 e/0", promote, "promote b/1, add a/1"},
		{"most voters seem silent to it", "d/0* a/0- b/0- b/1? c/0- e/0", 0, ""},
		{"a whole site is given its minute anew", "d/0* a/0 b/0 c/0 e/0- f/0?", 0, ""},
	} {
		if got := firstChanges(t, nodes.Mesh("d/0"), c.members, c.refuses); got != c.want {
			t.Errorf("%s (%s): got %q, want %q", c.why, c.members, got, c.want)
		}
	}
}
