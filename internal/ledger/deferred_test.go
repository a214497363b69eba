package ledger_test

import (
	"testing"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func (f fixture) deferred(request string) ledger.Job {
	return ok(f.Submit(f.ctx, ledger.Spec{RequestID: request, Deferral: new(ledger.Deferral)}, "a", nil, false))
}

func binding(j ledger.Job, consulted ...ledger.Use) ledger.Spec {
	spec := j.AsSubmitted()
	spec.Binds, spec.Consulted = &j, consulted
	return spec
}

func TestADeferredStatementHappensOnceAndOnlyForItsDriver(t *testing.T) {
	f := setUp(t)
	createSchema := func(spec ledger.Spec) error {
		return errOf(f.Definitions().Apply(f.ctx, spec, "a", ledger.Change{Put: &schema}))
	}
	exists := func() bool { return ok(f.Definitions().Find(f.ctx, schemaKey))[0].Exists() }
	cancelled, claimed, before := f.deferred("1"), f.deferred("2"), f.uses(schemaKey)
	ok(f.Cancel(f.ctx, cancelled.Attempt, "by ana"))
	heir := ok(f.Claim(f.ctx, claimed.ID, claimed.Epoch, "b"))
	f.is(createSchema(binding(cancelled)), core.ErrFenced)
	f.is(createSchema(binding(claimed)), core.ErrFenced)
	f.same(exists(), false)

	f.is(createSchema(binding(heir, before...)), nil)
	f.same([]any{exists(), ok(f.Job(f.ctx, heir.ID)).State}, []any{true, ledger.Finished})
	f.is(createSchema(binding(f.deferred("3"), before...)), core.ErrChanged)

	f.is(f.apply("drop", ledger.Change{Delete: &schemaKey}), nil)
	f.is(createSchema(binding(heir)), core.ErrFenced)
	f.same(exists(), false)
}

func TestADeferredJobIsBoundOnceForEachAttempt(t *testing.T) {
	f := setUp(t)
	bind := func(j ledger.Job, query string) ledger.Job {
		spec := binding(j)
		spec.Expanded = query
		return ok(f.Submit(f.ctx, spec, "a", nil, true))
	}
	waiting := f.deferred("1")
	f.loseNextAnswer(func() {})
	bind(waiting, "first")
	bound := bind(waiting, "late")
	f.same([]any{bound.Query(), bound.Attempt, bound.Seq, bound.IsUnbound()}, []any{"first", waiting.Attempt, waiting.Seq, false})

	correction := ledger.Spec{SQL: "corrected", Deferral: new(ledger.Deferral)}
	f.same(ok(ledger.CorrectDeferred(f.ctx, f.Ledger, bound, correction, "")).Query(), "first")
	failed := ok(f.Fail(f.ctx, bound.Attempt, bound.Epoch, "a mistake"))
	retried := ok(f.Retry(f.ctx, failed.Attempt, "a"))
	f.same(retried.IsUnbound(), true)
	f.same(bind(retried, "second").Query(), "second")
	f.same(ok(ledger.CorrectDeferred(f.ctx, f.Ledger, failed, correction, "")).Query(), "second")
}

func TestADeferredJobIsPinnedAsItIsBoundUnlessItsTableHasChanged(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"one", "day=1"})
	bind := func(j ledger.Job, table tabledb.Table) ledger.Job {
		spec := binding(j)
		spec.Tables = []string{"t"}
		return ok(f.Submit(f.ctx, spec, "a", []tabledb.Table{table}, true))
	}
	first, second, read := f.deferred("1"), f.deferred("2"), ok(f.Table(f.ctx, "t"))
	bound := bind(first, read)
	f.same([]any{bound.State, bound.Attempt, bound.Seq, bound.Pin[0].Version}, []any{ledger.Running, first.Attempt, first.Seq, read.Version})
	f.same(ok(f.Job(f.ctx, first.ID)).Pin, bound.Pin)

	f.load("t", "a", file{"two", "day=2"})
	bound = bind(second, read)
	f.same([]any{bound.State, bound.IsUnbound(), len(bound.Pin)}, []any{ledger.Waiting, false, 0})
}

func TestAJobIsNotBoundWhileAnEarlierOneThatItConflictsWithIsOpen(t *testing.T) {
	f := setUp(t)
	writer := func(request string) ledger.Job {
		return ok(f.Submit(f.ctx, ledger.Spec{RequestID: request, Deferral: &ledger.Deferral{Writes: []string{"t"}}}, "a", nil, false))
	}
	earlier, later := writer("1"), writer("2")
	bind := func() error { return errOf(f.Submit(f.ctx, binding(later), "a", nil, true)) }
	f.is(bind(), core.ErrChanged)

	ok(f.Cancel(f.ctx, earlier.Attempt, "by ana"))
	f.kv.overtake.Store(new(func() {
		f.kv.overtake.Store(nil)
		earlier = ok(f.Retry(f.ctx, earlier.Attempt, "a"))
	}))
	f.is(bind(), core.ErrChanged)

	ok(f.Cancel(f.ctx, earlier.Attempt, "by ana"))
	f.is(bind(), nil)
}
