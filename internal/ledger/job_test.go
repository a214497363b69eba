package ledger_test

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

func TestASmallJobCostsTwoRounds(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{name: "x"})
	f.kv.rounds.Store(0)
	j := f.submit("r", "out", "t")
	ok(f.Splits(f.ctx, ok(f.Pinned(f.ctx, j.Pin...))[0].Loads[0]))
	ok(f.publish(j))
	ok(f.Manifest(f.ctx, ok(f.WaitJob(f.ctx, j.ID))))
	f.same(f.life(j.Attempt), ledger.Kept)
	f.same(f.kv.rounds.Load(), 2)
}

func TestARepeatedRequestIsOneJob(t *testing.T) {
	f := setUp(t)
	f.loseNextAnswer(func() {})
	first := f.submit("r", "out")
	f.same(f.submit("r", "another name"), first)
	finished := ok(f.publish(first))
	f.same(f.submit("r", "out"), finished)
	f.same(finished.Seq, first.Seq)
	if second := f.submit("s", "out"); second.ID == first.ID || second.Seq <= first.Seq {
		t.Fatalf("a new request gave %+v after %+v", second, first)
	}
	f.same(len(ok(f.Jobs(f.ctx))), 2)
}

func TestOnlyTheCurrentDriverPublishes(t *testing.T) {
	f := setUp(t)
	first := f.submit("r", "out")
	f.loseNextAnswer(func() {})
	claimed := ok(f.Claim(f.ctx, first.ID, first.Epoch, "b"))
	f.is(errOf(f.Claim(f.ctx, first.ID, first.Epoch, "c")), core.ErrFenced)
	f.is(errOf(f.publish(first)), core.ErrFenced)
	f.is(errOf(f.Fail(f.ctx, first.Attempt, first.Epoch, "late")), core.ErrFenced)

	retried := ok(f.Retry(f.ctx, first.Attempt, "b"))
	f.is(errOf(f.publish(claimed)), core.ErrFenced)
	f.is(errOf(f.publish(retried)), core.ErrInvalid) // not pinned yet
	f.is(errOf(f.Output(f.ctx, "out")), core.ErrNotFound)
	f.same([]ledger.Life{f.life(first.Attempt), f.life(retried.Attempt)}, []ledger.Life{ledger.Dead, ledger.Alive})

	ok(f.Pin(f.ctx, retried.Attempt, retried.Epoch, nil))
	oneCopy := manifest("part", 1)
	oneCopy.Parts[0].Sites = oneCopy.Parts[0].Sites[:1]
	f.is(errOf(f.Publish(f.ctx, retried.Attempt, retried.Epoch, oneCopy, nil)), core.ErrInvalid)
	f.loseNextAnswer(func() {})
	finished := ok(f.publish(retried))

	f.is(errOf(f.Cancel(f.ctx, first.Attempt, "")), core.ErrFinished)
	f.is(errOf(f.Retry(f.ctx, first.Attempt, "a")), core.ErrFinished)
	f.same(ok(f.Output(f.ctx, "out")), finished)
}

func TestTheThirdDriverToCrashFailsAnAttempt(t *testing.T) {
	f := setUp(t)
	j := f.submit("r", "out")
	for range 10 {
		j = ok(f.Claim(f.ctx, j.ID, j.Epoch, "b"))
	}
	for _, epoch := range []int64{2, 5, 2, 5} { // a node may report one crash twice
		f.same(ok(f.Crashed(f.ctx, j.Attempt, epoch, "oops")).State, ledger.Running)
	}
	f.same(ok(f.Crashed(f.ctx, j.Attempt, 7, "oops")).State, ledger.Failed)
	ok(f.Retry(f.ctx, j.Attempt, "a"))
	f.same(len(ok(f.Crashed(f.ctx, j.Attempt, 8, "late")).Crashes), 0)
}

func TestCancelOrPublishWinsButNotBoth(t *testing.T) {
	f := setUp(t)
	for i := range 30 {
		name := fmt.Sprint("out", i)
		j := f.submit(name, name)
		var errCancel, errPublish error
		var both sync.WaitGroup
		both.Go(func() { _, errPublish = f.publish(j) })
		both.Go(func() { _, errCancel = f.Cancel(f.ctx, j.Attempt, "") })
		both.Wait()
		_, errOutput := f.Output(f.ctx, name)
		published := errPublish == nil && errors.Is(errCancel, core.ErrFinished) && errOutput == nil
		cancelled := errors.Is(errPublish, core.ErrFenced) && errCancel == nil && errors.Is(errOutput, core.ErrNotFound)
		if !published && !cancelled {
			t.Fatalf("publish: %v; cancel: %v; output: %v", errPublish, errCancel, errOutput)
		}
	}
}

func TestAnUnansweredWriteSparesTheNextAttempt(t *testing.T) {
	f := setUp(t)
	j := f.submit("r", "")
	f.loseNextAnswer(func() { ok(f.Retry(f.ctx, j.Attempt, "b")) })
	ok(f.Cancel(f.ctx, j.Attempt, ""))
	f.same(ok(f.Job(f.ctx, j.ID)).State, ledger.Waiting)
	f.same(ok(f.Retry(f.ctx, j.Attempt, "a")).Try(), 2)
	second := ok(f.Job(f.ctx, j.ID))
	f.loseNextAnswer(func() {})
	f.same(ok(f.Retry(f.ctx, second.Attempt, "a")).Try(), 3)
}

func TestARetryHasAsLongAsTheFirstAttempt(t *testing.T) {
	start := time.Unix(1000, 0)
	j := ledger.NewJob(ledger.Spec{Now: start, Deadline: start.Add(time.Minute)}, "a", "x")
	for _, at := range []time.Time{start.Add(time.Hour), start.Add(2 * time.Hour)} {
		j = ok(ok(j.Fail(j.Attempt, j.Epoch, "deadline", at)).Retry("a", "y", at))
		if !j.Deadline.Equal(at.Add(time.Minute)) || !j.Now.Equal(start) {
			t.Fatalf("retried at %v: deadline %v, now() %v", at, j.Deadline, j.Now)
		}
	}
}

func TestANameGoesToTheNewestJobThatPublished(t *testing.T) {
	f := setUp(t)
	oldest, middle, newest := f.submit("1", "out"), f.submit("2", "out"), f.submit("3", "out")
	ok(f.publish(middle))
	ok(f.publish(oldest))
	f.same(ok(f.Output(f.ctx, "out")).ID, middle.ID)
	ok(f.publish(newest))
	ok(f.DropOutput(f.ctx, middle.ID, "replaced"))
	f.same(ok(f.Output(f.ctx, "out")).ID, newest.ID)

	dropped := ok(f.DropOutput(f.ctx, newest.ID, "by ada"))
	f.is(errOf(f.Output(f.ctx, "out")), core.ErrNotFound)
	f.is(errOf(f.Manifest(f.ctx, dropped)), core.ErrNotFound)
	f.same(string(ok(f.FinalStatus(f.ctx, dropped, true))), "story")
	f.same(f.life(newest.Attempt), ledger.Dead)
	if !ok(f.Fate(f.ctx, oldest.Attempt)).Keeps(hash("part0")) {
		t.Fatal("another output with the same bytes lost its part")
	}
}

func TestALargeManifestIsWholeOrAbsent(t *testing.T) {
	f := setUp(t)
	j, m := f.submit("r", ""), manifest("part", 5000)
	f.loseNextAnswer(func() { f.same(ok(f.Job(f.ctx, j.ID)).State, ledger.Running) })
	j = ok(f.Publish(f.ctx, j.Attempt, j.Epoch, m, noise(100_000))) // which takes several writes
	f.same(ok(f.Manifest(f.ctx, j)), m)
	fate := ok(f.Fate(f.ctx, j.Attempt))
	f.same([]bool{fate.Keeps(hash("part4999")), fate.Keeps(hash("a piece"))}, []bool{true, false})
}

func TestOwnersThatTheLedgerDoesNotMentionAreKept(t *testing.T) {
	f := setUp(t)
	j := f.submit("r", "")
	future := ok(j.Retry("a", "x", time.Now()))
	unheard := ledger.NewJob(ledger.Spec{RequestID: "s"}, "a", "x")
	for _, life := range []ledger.Life{f.life(future.Attempt), f.life(unheard.Attempt), f.life("load-0-x"), f.life("stray")} {
		f.same(life, ledger.Unknown)
	}
}

func TestFollowShowsOpenJobsAndTheirEnds(t *testing.T) {
	f := setUp(t)
	ok(f.publish(f.submit("over", "")))
	early := f.submit("early", "")
	seen := make(chan ledger.Job, 10)
	ctx, cancel := context.WithCancel(f.ctx)
	var following sync.WaitGroup
	defer following.Wait()
	defer cancel()
	following.Go(func() { f.Follow(ctx, func(j ledger.Job, _ bool) { seen <- j }) })
	f.same((<-seen).ID, early.ID)
	late := f.submit("late", "")
	f.same((<-seen).Seq, late.Seq)
	ok(f.Cancel(f.ctx, early.Attempt, ""))
	f.same((<-seen).State, ledger.Cancelled)
	ok(f.Retry(f.ctx, early.Attempt, "b"))
	again := <-seen
	f.same([]any{again.State, again.Seq, again.Driver}, []any{ledger.Waiting, early.Seq, "b"})
}

func TestWaitJobSeesTheEnd(t *testing.T) {
	f := setUp(t)
	j := f.submit("r", "")
	ended := make(chan ledger.Job)
	go func() { ended <- ok(f.WaitJob(f.ctx, j.ID)) }()
	ok(f.Fail(f.ctx, j.Attempt, j.Epoch, "a bad row"))
	f.same((<-ended).Reason, "a bad row")
}

func TestWaitJobPassesOverTheEndOfAnAttemptThatWasRetried(t *testing.T) {
	f := setUp(t)
	j := ok(f.Local().Job(f.ctx, f.submit("r", "").ID))
	running := f.kv.last.Load()
	ok(f.Cancel(f.ctx, j.Attempt, "first"))
	again := ok(f.Retry(f.ctx, j.Attempt, "b"))
	ok(f.Cancel(f.ctx, again.Attempt, "second"))
	f.kv.stale.Store(running)
	f.same(ok(f.WaitJob(f.ctx, j.ID)).Reason, "second")
}
