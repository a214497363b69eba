package ledger_test

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	clientv3 "go.etcd.io/etcd/client/v3"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func (f fixture) blobs() int64 {
	return ok(f.kv.Get(f.ctx, "blob/", clientv3.WithPrefix(), clientv3.WithCountOnly())).Count
}

func TestCopiesFromTwoSitesAreBothRecorded(t *testing.T) {
	f := setUp(t)
	before := ok(f.publish(f.submit("r", "")))
	f.loseNextAnswer(func() {})
	var both sync.WaitGroup
	for _, site := range []piece.Site{"c", "d"} {
		both.Go(func() { ok(0, f.Copies().Add(f.ctx, before.ID, []ledger.Copy{{Site: site}})) })
	}
	both.Wait()
	after := ok(f.Job(f.ctx, before.ID))
	f.same(after.Output.Sites, "[a b c d]")
	f.same(len(ok(f.Manifest(f.ctx, after)).Parts[0].Sites), 4)
	f.same(ok(f.Manifest(f.ctx, before)).Parts[0].Sites, "[a b]")

	ok(f.DropOutput(f.ctx, before.ID, ""))
	f.is(f.Copies().Add(f.ctx, before.ID, nil), core.ErrNotFound)
}

func TestAForgottenJobStaysDead(t *testing.T) {
	f := setUp(t)
	j := ok(f.publish(f.submit("r", "")))
	f.is(f.Forget(f.ctx, j.Attempt), core.ErrChanged)
	ok(f.DropOutput(f.ctx, j.ID, ""))
	f.is(f.Forget(f.ctx, j.Attempt), nil)
	f.same([]any{len(ok(f.Jobs(f.ctx))), f.blobs(), f.life(j.Attempt)}, []any{0, 0, ledger.Dead})
	f.is(errOf(f.Submit(f.ctx, j.Spec, "a", nil, true)), core.ErrInvalid)
}

func TestTidySparesWhatIsNamedOrPinned(t *testing.T) {
	f := setUp(t)
	dropped, kept := f.load("t", "a", file{"x", "day=1"}), f.load("t", "a", file{"y", "day=2"})
	reader, finished, fenced := f.submit("1", "", "t"), ok(f.publish(f.submit("2", ""))), f.submit("3", "")
	ok(f.DropAsOf(f.ctx, "t", tabledb.Selection{Partition: "day=1"}, 0))
	named := f.blobs()

	ok(f.Cancel(f.ctx, fenced.Attempt, ""))
	f.is(errOf(f.Publish(f.ctx, fenced.Attempt, fenced.Epoch, manifest("part", 5000), noise(100_000))), core.ErrFenced)
	f.same([]any{ok(f.Tidy(f.ctx)), f.blobs()}, []any{1, named})

	ok(f.Cancel(f.ctx, reader.Attempt, ""))
	f.same([]any{ok(f.Tidy(f.ctx)), f.blobs()}, []any{1, named - 1})
	f.same([]any{f.life(dropped.ID), f.life(kept.ID), f.life(finished.Attempt)}, []any{ledger.Dead, ledger.Kept, ledger.Kept})
}

func TestTidyClearsAProgramThatCameAfterItsJob(t *testing.T) {
	f := setUp(t)
	running, finished := f.submit("1", ""), ok(f.publish(f.submit("2", "")))
	named := f.blobs()
	for _, id := range []tabledb.JobID{running.ID, finished.ID, "unsubmitted"} {
		ok(f.PutProgram(f.ctx, id, piece.Program{Mapper: "cat"}))
	}
	f.same([]any{ok(f.Tidy(f.ctx)), f.blobs()}, []any{1, named + 2})
}

func TestAProgramWithoutAJobIsDeletedAndNoJobIsRecordedWithoutItsProgram(t *testing.T) {
	f := setUp(t)
	other := f.near()
	stored := func(request string) ledger.Spec {
		return ledger.Spec{RequestID: request, Program: ok(f.PutProgram(f.ctx, ledger.IDOf("", request), piece.Program{Mapper: request}))}
	}
	slow, timely := stored("slow"), stored("timely")
	f.same(len(ok(f.UnclaimedPrograms(f.ctx))), 2)
	var j ledger.Job
	f.kv.overtake.Store(new(sync.OnceFunc(func() { j = ok(other.Submit(f.ctx, timely, "a", nil, true)) })))
	f.is(f.DropUnclaimedProgram(f.ctx, ledger.IDOf("", "timely")), nil)
	f.same(ok(f.near().Program(f.ctx, j)).Mapper, "timely")

	f.same(ok(f.UnclaimedPrograms(f.ctx)), []tabledb.JobID{ledger.IDOf("", "slow")})
	f.is(f.DropUnclaimedProgram(f.ctx, ledger.IDOf("", "slow")), nil)
	f.same(f.blobs(), 1)
	f.is(errOf(f.Submit(f.ctx, slow, "a", nil, true)), core.ErrChanged)
	ok(f.Submit(f.ctx, stored("slow"), "a", nil, true))
}

func TestAnAnsweredCallChangesNothingMore(t *testing.T) {
	f := setUp(t)
	notes := core.NewCollection[string](&f.Ledger.Core, "note")
	done, refused := core.Call{User: "ada", ID: "1"}, core.Call{User: "ada", ID: "2", Table: "other"}
	f.is(notes.Put(done.Within(f.ctx), "days", "9"), nil)
	f.is(f.Answer(f.ctx, refused, true), nil)

	// A copy that is already on its way to the leader is stopped too.
	other := f.near()
	f.kv.overtake.Store(new(sync.OnceFunc(func() { f.is(other.Answer(f.ctx, done, false), nil) })))
	f.is(notes.Put(done.Within(f.ctx), "days", "late"), nil)
	f.is(notes.Put(refused.Within(f.ctx), "days", "later"), core.ErrInvalid)
	f.same(ok(notes.Get(f.ctx, "days")), "9")
}

func TestACallThatWasNeverAnsweredUndoesNoLaterOne(t *testing.T) {
	f := setUp(t)
	notes := core.NewCollection[string](&f.Ledger.Core, "note")
	abandoned, later := core.Call{ID: "1", Table: "t", Site: "a"}, core.Call{ID: "2", Table: "t"}
	f.is(f.Answer(f.ctx, core.Call{ID: "3", Table: "t", Site: "b"}, false), nil)
	f.is(f.Admit(f.ctx, abandoned), nil)

	other := core.NewCollection[string](&f.near().Ledger.Core, "note")
	f.kv.overtake.Store(new(sync.OnceFunc(func() { f.is(other.Put(later.Within(f.ctx), "other", "90"), nil) })))
	overtaken, is := errors.AsType[core.OvertakenError](notes.Put(abandoned.Within(f.ctx), "days", "9"))
	f.same(is, true)
	_, err := notes.Get(f.ctx, "days")
	f.is(err, core.ErrNotFound)

	abandoned.Since = overtaken.Revision // its client is still there after all
	f.is(notes.Put(abandoned.Within(f.ctx), "days", "9"), nil)
	f.same(ok(notes.Get(f.ctx, "days")), "9")
}

func TestARetryThatWasSentBeforeACancelDoesNotUndoIt(t *testing.T) {
	f := setUp(t)
	j := ok(f.Submit(f.ctx, ledger.Spec{RequestID: "nightly"}, "a", nil, true))
	ok(f.Cancel(f.ctx, j.Attempt, "by its user"))
	retry := core.Call{ID: "1", Aimed: true}
	_, err := f.Retry(retry.Within(f.ctx), j.Attempt, "a")
	overtaken, is := errors.AsType[core.OvertakenError](err)
	f.same(is, true)

	retry.Since = overtaken.Revision // its client is still there
	f.same(ok(f.Retry(retry.Within(f.ctx), j.Attempt, "a")).State, ledger.Waiting)
}

func TestADropWhoseClientSawNoTableSparesOneThatWasLoadedSince(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "day=1"})
	drop := core.Call{ID: "1", Table: "t", Aimed: true}
	_, err := f.DropAsOf(drop.Within(f.ctx), "t", tabledb.Selection{}, 0)
	overtaken, is := errors.AsType[core.OvertakenError](err)
	f.same(is, true)

	drop.Since = overtaken.Revision
	f.is(f.Answer(f.ctx, drop, true), nil)
	_, err = f.DropAsOf(drop.Within(f.ctx), "t", tabledb.Selection{}, 0)
	f.is(err, core.ErrInvalid)
}

func TestAProgramThatIsStoredAgainForAForgottenJobIsDeleted(t *testing.T) {
	f := setUp(t)
	id, program := ledger.IDOf("", "nightly"), piece.Program{Mapper: "cat"}
	j := ok(f.Submit(f.ctx, ledger.Spec{RequestID: "nightly", Program: ok(f.PutProgram(f.ctx, id, program))}, "a", nil, true))
	ok(f.Fail(f.ctx, j.Attempt, j.Epoch, "it broke"))
	f.is(f.Forget(f.ctx, j.Attempt), nil)

	ok(f.PutProgram(f.ctx, id, program)) // as a repeat of the submission does, before it is refused
	f.same(ok(f.UnclaimedPrograms(f.ctx)), []tabledb.JobID{id})
	ctx, cancel := context.WithTimeout(f.ctx, 20*time.Second)
	defer cancel()
	f.is(f.DropUnclaimedProgram(ctx, id), nil)
	f.same(f.blobs(), 0)
}
