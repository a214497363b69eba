package ledger_test

import (
	"testing"

	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

func (f fixture) submitOn(request string, premises ...core.Premise) error {
	return errOf(f.Submit(f.ctx, ledger.Spec{RequestID: request, Premises: premises}, "a", nil, true))
}

func TestOnlyOneOfTwoSubmissionsAddsARecord(t *testing.T) {
	f := setUp(t)
	collection := core.NewCollection[string](&f.Ledger.Core, "claim")
	f.loseNextAnswer(func() {})
	f.is(f.submitOn("1", collection.Adding("n", "ann")), nil)
	f.is(f.submitOn("2", collection.Adding("n", "bob")), core.ErrChanged)
	statement := ledger.Spec{RequestID: "3", Premises: []core.Premise{collection.Adding("n", "bob")}}
	f.is(errOf(f.Definitions().Apply(f.ctx, statement, "a", ledger.Change{Put: &schema})), core.ErrChanged)
	f.same(ok(collection.Get(f.ctx, "n")), "ann")
	f.same(len(ok(f.Jobs(f.ctx))), 1)

	statement.Premises = []core.Premise{collection.Adding("s", "bob")}
	ok(f.Definitions().Apply(f.ctx, statement, "a", ledger.Change{Put: &schema}))
	f.same(ok(collection.Get(f.ctx, "s")), "bob")
}

func TestASubmissionFailsIfARecordThatItReadHasChanged(t *testing.T) {
	f := setUp(t)
	collection := core.NewCollection[int](&f.Ledger.Core, "cap")
	for i := range 2 {
		_, read, err := collection.Peek(f.ctx, "ann")
		f.is(err, nil)
		f.is(f.submitOn(string(rune('a'+i)), read), nil)
		f.is(collection.Put(f.ctx, "ann", i), nil)
		f.is(f.submitOn("late", read), core.ErrChanged)
	}
}

func TestASubmissionFailsIfANameHasBeenUsedSinceItLooked(t *testing.T) {
	f := setUp(t)
	for name, use := range map[string]func(){
		"job":   func() { ok(f.Submit(f.ctx, ledger.Spec{RequestID: "named", Name: "Job"}, "a", nil, true)) },
		"table": func() { f.load("Table", "a", file{"x", "day=1"}) },
	} {
		unused := ok(f.Definitions().NeverUsed(f.ctx, name))
		f.is(f.submitOn("before "+name, unused...), nil)
		use()
		f.is(f.submitOn("after "+name, unused...), core.ErrChanged)
		f.same(len(ok(f.Definitions().NeverUsed(f.ctx, name))), 0)
	}
}
