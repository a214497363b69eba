package ledger_test

import (
	"testing"
	"time"

	"braid/internal/base/ddl"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

var (
	tableKey  = ddl.Key{Schema: "s", Name: "t"}
	schemaKey = ddl.Key{Schema: "s"}
	schema    = ledger.Definition{Definition: ddl.Definition{Kind: ddl.Schema, Schema: "s"}}
)

func (f fixture) uses(keys ...ddl.Key) (uses []ledger.Use) {
	for i, d := range ok(f.Definitions().Find(f.ctx, keys...)) {
		uses = append(uses, d.Use(keys[i]))
	}
	return uses
}

func (f fixture) apply(request string, change ledger.Change, consulted ...ledger.Use) error {
	return errOf(f.Definitions().Apply(f.ctx, ledger.Spec{RequestID: request, Now: time.Now(), Consulted: consulted}, "a", change))
}

// replacement submits CREATE OR REPLACE TABLE s.t.
func (f fixture) replacement(request string) ledger.Job {
	uses := f.uses(tableKey, schemaKey)
	target := &ledger.Target{Schema: "s", Name: "t", Replace: true, Found: uses[0], In: uses[1]}
	return ok(f.Submit(f.ctx, ledger.Spec{RequestID: request, Creates: target, Consulted: uses}, "a", nil, true))
}

func (f fixture) tableIs(j ledger.Job) {
	f.t.Helper()
	f.same(ok(f.Definitions().Find(f.ctx, tableKey))[0].Job, j.ID)
}

func TestReplacementsTakeEffectInTheOrderOfTheirSubmission(t *testing.T) {
	f := setUp(t)
	f.is(f.apply("schema", ledger.Change{Put: &schema}), nil)
	first, second, third := f.replacement("1"), f.replacement("2"), f.replacement("3")
	f.same(ok(f.publish(first)).State, ledger.Finished)
	f.loseNextAnswer(func() {})
	f.same(ok(f.publish(third)).State, ledger.Finished)
	f.same(ok(f.publish(second)).State, ledger.Failed)
	f.same(ok(f.publish(first)).State, ledger.Finished) // a repeat, which must not bring its rows back
	f.tableIs(third)
	f.same(f.life(second.Attempt), ledger.Dead)

	orphan := f.replacement("4")
	f.is(f.apply("drop", ledger.Change{Delete: &schemaKey, Cascade: true}), nil)
	f.is(f.apply("again", ledger.Change{Put: &schema}), nil)
	f.same(ok(f.publish(orphan)).State, ledger.Failed)
	f.tableIs(ledger.Job{})
}

func TestAStatementHappensOnce(t *testing.T) {
	f := setUp(t)
	other := f.near()
	f.is(f.apply("schema", ledger.Change{Put: &schema}), nil)
	ok(f.publish(f.replacement("1")))
	var later ledger.Job
	f.loseNextAnswer(func() { later = ok(other.publish(other.replacement("2"))) })
	f.is(f.apply("drop", ledger.Change{Delete: &tableKey}, f.uses(tableKey)...), nil)
	f.is(f.apply("drop", ledger.Change{Delete: &tableKey}, f.uses(tableKey)...), nil)
	f.tableIs(later)
}

func TestASchemaIsNotDroppedFromUnderANewTable(t *testing.T) {
	f := setUp(t)
	other := f.near()
	f.is(f.apply("schema", ledger.Change{Put: &schema}), nil)
	j := f.replacement("1")
	f.kv.overtake.Store(new(func() { ok(other.publish(j)) }))
	f.is(f.apply("drop", ledger.Change{Delete: &schemaKey}), core.ErrInvalid)
	f.tableIs(j)
}

func TestATablesRowsStayWhileAnyoneMayReadThem(t *testing.T) {
	f := setUp(t)
	f.is(f.apply("schema", ledger.Change{Put: &schema}), nil)
	old := ok(f.publish(f.replacement("1")))
	f.is(errOf(f.DropOutput(f.ctx, old.ID, "")), core.ErrInvalid)
	uses := f.uses(tableKey)
	read := func(request string) (ledger.Job, error) {
		spec := ledger.Spec{RequestID: request, Inputs: map[string]tabledb.JobID{"s.t": old.ID}, Uses: uses, Consulted: uses}
		return f.Submit(f.ctx, spec, "a", nil, true)
	}
	reader := ok(read("reader"))
	ok(f.publish(f.replacement("2")))
	f.is(errOf(f.DropOutput(f.ctx, old.ID, "")), core.ErrInvalid) // though the reader has not pinned it yet
	f.is(errOf(read("planned before the replacement")), core.ErrChanged)
	f.same(ok(read("reader")).ID, reader.ID)
	reader = ok(f.Retry(f.ctx, reader.Attempt, "a"))
	ok(f.Cancel(f.ctx, reader.Attempt, ""))
	f.is(errOf(f.Retry(f.ctx, reader.Attempt, "a")), core.ErrInvalid)
	ok(f.DropOutput(f.ctx, old.ID, ""))
	f.same(f.life(old.Attempt), ledger.Dead)
}

func TestATableWhoseRecordCannotBeReadKeepsItsRows(t *testing.T) {
	f := setUp(t)
	j := ok(f.publish(f.replacement("only")))
	f.forge(string(f.oldest("defined/").Key), []byte{1, 0xff})
	f.is(errOf(f.near().DropOutput(f.ctx, j.ID, "its table was replaced or dropped")), core.ErrInvalid)
}
