package driver

import (
	"context"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

func TestAJobPublishesOnlyOnceItsSitesHaveAnsweredAndRecordsTheirCutsInThatWrite(t *testing.T) {
	n := newNight(t)
	n.bring("p=1", 10, plain)
	j, tables := n.run("FROM t, u")
	q := newInquiry(n.Mesh, j, tables)
	n.atlas = job.NewAtlas()
	publish := func(patience time.Duration) ledger.Job {
		a := &attempt{term: n.term, record: j, inquiry: q}
		a.ctx, a.cancel = context.WithTimeout(t.Context(), patience)
		defer a.cancel()
		part := piece.Part{File: piece.File{Hash: piece.Hash{1}, Size: 1}, Sites: []piece.Site{"a"}, Cover: 1}
		a.publish(piece.Manifest{Shares: 1, Parts: []piece.Part{part}}, job.Status{}, job.Status{}, func() {})
		return sure(n.Ledger.Job(t.Context(), j.ID))
	}
	if now := publish(100 * time.Millisecond); now.State.Ended() {
		t.Fatalf("without the site's answer the job is %s", now.State)
	}
	q.hear("a", *n.askSite("a", j), true)
	if now := publish(time.Minute); now.Reported().State != ledger.Finished || now.CutAt("t", "a") == 0 || now.CutAt("u", "a") != 0 {
		t.Errorf("the job is %s, with the cuts %v", now.State, now.Cuts)
	}
}

// ahead gives an attempt that has begun before its record.
func (n night) ahead(j ledger.Job) *attempt {
	a := &attempt{term: n.term, record: j, ahead: &headStart{recorded: make(chan struct{})}}
	a.ctx, a.cancel = context.WithCancel(n.Context())
	n.atlas, n.cases, n.Ended = job.NewAtlas(), map[tabledb.JobID]*entry{}, func(piece.Owner) {}
	n.running, n.unrecorded = map[piece.Owner]*attempt{j.Attempt: a}, map[tabledb.JobID]*attempt{j.ID: a}
	return a
}

func TestAnAttemptThatBeganAheadGoesOnOnlyUnderItsOwnRecord(t *testing.T) {
	n := newNight(t)
	j, _ := n.run("FROM t, u")
	a := n.ahead(j)
	n.recorded(j, false)
	if seen, recorded := a.awaitRecord(a.ctx); !recorded || seen.Seq != j.Seq || n.cases[j.ID].attempt != a {
		t.Errorf("its own record did not take the attempt over")
	}
	a = n.ahead(j)
	n.startOver()
	if n.recorded(j, false); a.ctx.Err() == nil || !n.cases[j.ID].inherited {
		t.Errorf("an attempt that was stopped would be driven again in the same epoch")
	}
	for what, other := range map[string]ledger.Job{
		"another attempt": ledger.NewJob(j.Spec, "a", "other"),
		"another driver":  sure(j.Claim(j.Epoch, "b")),
		"a cancelled job": sure(j.Cancel("", time.Now())),
	} {
		a := n.ahead(j)
		n.recorded(other, false)
		a.failForGood("a bad row")
		if a.ctx.Err() == nil || len(n.running)+len(n.unrecorded) > 0 || sure(n.Ledger.Job(t.Context(), j.ID)).State.Ended() {
			t.Errorf("the attempt went on under the record of %s", what)
		}
	}
}
