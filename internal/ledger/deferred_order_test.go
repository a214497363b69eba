package ledger_test

import (
	"testing"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

// failedOnce is a folder's statement that has been retried, and is to be bound again.
func (f fixture) failedOnce(request string) ledger.Job {
	j := f.deferred(request)
	ok(f.Fail(f.ctx, j.Attempt, j.Epoch, "a bad row"))
	return ok(f.Retry(f.ctx, j.Attempt, "a"))
}

func (f fixture) bindInsert(j ledger.Job) error {
	spec := binding(j)
	spec.Writes = ok(f.Definitions().Find(f.ctx, tableKey))[0].Write(ledger.Append)
	return errOf(f.Submit(f.ctx, spec, "a", nil, false))
}

func TestARetriedInsertStaysOutOfATableThatWasMadeAgain(t *testing.T) {
	f := setUp(t)
	f.is(f.apply("schema", ledger.Change{Put: &schema}), nil)
	early := f.failedOnce("before there was a table")
	createDaily(f, nil)
	f.is(f.bindInsert(early), nil)

	first := f.failedOnce("first night")
	f.is(f.apply("drop", ledger.Change{Delete: &tableKey}), nil)
	createDaily(f, nil)
	f.is(f.bindInsert(first), core.ErrInvalid)

	second := f.failedOnce("second night")
	f.is(f.apply("drop all", ledger.Change{Delete: &schemaKey, Cascade: true}), nil)
	f.is(f.apply("schema again", ledger.Change{Put: &schema}), nil)
	createDaily(f, nil)
	f.is(f.bindInsert(second), core.ErrInvalid)
	f.is(f.bindInsert(f.failedOnce("third night")), nil)
}

func TestAFoldersStatementThatHasWaitedSparesALaterTable(t *testing.T) {
	f := setUp(t)
	createDaily(f, nil)
	insert, replace := f.deferred("insert"), binding(f.deferred("replace"))
	later := createDaily(f, nil)
	f.is(f.bindInsert(insert), core.ErrInvalid)

	uses := f.uses(tableKey, schemaKey)
	replace.Creates = &ledger.Target{Schema: "s", Name: "t", Replace: true, Found: uses[0], In: uses[1]}
	j := ok(f.Submit(f.ctx, replace, "a", nil, false))
	f.same(ok(f.publish(ok(f.Pin(f.ctx, j.Attempt, j.Epoch, nil)))).State, ledger.Failed)
	f.tableIs(ledger.Job{ID: later.Definition.Job})
}
