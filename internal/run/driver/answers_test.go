package driver

import (
	"context"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/lab/tier"
	"braid/internal/ledger"
	"braid/internal/mesh"
)

func TestAnOpenLoadHoldsNoJobOnceItsSiteIsRemoved(t *testing.T) {
	t.Parallel()
	n := newNight(t, "b/0")
	n.answer("b/0")
	n.begin("b", "t", "p=1", 10, plain)
	j, tables := n.run("FROM t, u")
	n.awaitWait(n.drive(j), "site b is still loading p=1")
	n.Mesh.Enact(mesh.StatusChange{Name: "b", Standing: mesh.Removed, Count: 1})
	if _, rows := n.finalInput(j); rows != "2 and 2" {
		t.Errorf("it reads %s rows", rows)
	}
	if asked := newInquiry(n.Mesh, j, tables).sites; len(asked) != 1 || asked[0] != "a" {
		t.Errorf("a later driver asks %v", asked)
	}
}

func TestAJobDoesNotPublishOnAnAnswerThatItsPinIsOutOfDate(t *testing.T) {
	t.Parallel()
	n := newNight(t)
	j, _ := n.run("FROM t, u")
	n.replace()
	n.atlas = job.NewAtlas()
	a := n.drive(j)
	published, end := context.WithCancel(n.Context())
	go func() {
		defer end()
		part := piece.Part{File: piece.File{Hash: piece.Hash{1}, Size: 1}, Sites: []piece.Site{"a"}, Cover: 1}
		a.publish(piece.Manifest{Shares: 1, Parts: []piece.Part{part}}, job.Status{}, job.Status{}, func() {})
	}()
	n.until(j, "it starts again or ends", func(now ledger.Job) bool { return now.Try() == 2 || now.State.Ended() })
	a.cancel()
	<-published.Done()
	if now := sure(n.Ledger.Job(t.Context(), j.ID)); now.State != ledger.Waiting {
		t.Errorf("the job is %s", now.State)
	}
}

func TestABadRowFailsAJobThoughASiteIsSilent(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	n := newNight(t, "b/0")
	n.expect("a", "b")
	j, _ := n.run("FROM t, u")
	a := n.drive(j)
	n.awaitAnswer(a, "a")
	if why := a.unanswered().why; !strings.HasPrefix(why, "site b has yet to say") {
		t.Fatalf("the job waits since %q", why)
	}
	a.fail("a bad row")
	if j = sure(n.Ledger.Job(t.Context(), j.ID)); j.State != ledger.Failed || j.Reason != "a bad row" {
		t.Errorf("the job is %s: %s", j.State, j.Reason)
	}
}
