package ledger_test

import (
	"testing"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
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
