package driver

import (
	"context"
	"errors"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/decide/job"
	"braid/internal/ledger"
	"braid/internal/ledger/tabledb"
)

// publishUnheard publishes for a job whose sites are never heard, though some may have answered.
func (n night) publishUnheard(j ledger.Job, tables []tabledb.Table, answered ...piece.Site) (writes int, err error) {
	q := newInquiry(n.Mesh, j, tables)
	q.answered = answered
	ctx, cancel := context.WithTimeout(n.Context(), 100*time.Millisecond)
	defer cancel()
	manifest := piece.Manifest{Shares: 1, Parts: []piece.Part{{File: piece.File{Hash: piece.Hash{1}, Size: 1}, Sites: []piece.Site{"a"}, Cover: 1}}}
	err = q.whenFinal(ctx, func(undelayed []string) error {
		writes++
		_, err := n.Ledger.Publish(n.Context(), j.Attempt, j.Epoch, manifest, nil, undelayed...)
		return err
	})
	return writes, err
}

func TestThePublishingWriteItselfLooksForDelayedNotices(t *testing.T) {
	n := newNight(t)
	j, tables := n.run("FROM t, u")
	if writes, err := n.publishUnheard(j, tables); writes != 0 || !errors.Is(err, errUnanswered) {
		t.Fatalf("without the site's answer there were %d writes: %v", writes, err)
	}
	n.tellLate(n.Ledger.NewRun(t.Context(), "t"), tabledb.Loaded)
	if _, err := n.publishUnheard(j, tables, "a"); !errors.Is(err, errUnanswered) || sure(n.Ledger.Job(t.Context(), j.ID)).State.Ended() {
		t.Fatalf("a job was published after a delayed notice: %v", err)
	}
	j, tables = n.run("FROM u, t")
	if writes, err := n.publishUnheard(j, tables, "a"); writes != 1 || err != nil {
		t.Errorf("a job that came after the notice made %d writes: %v", writes, err)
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
