package ledger_test

import (
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

type sourceColumns = map[string][]tabledb.SourceColumn

// specOver describes a job that reads other jobs' outputs and loaded tables.
func specOver(request, name string, inputs map[string]tabledb.JobID, tables ...string) ledger.Spec {
	return ledger.Spec{RequestID: request, User: "ada", Name: name, SQL: "SELECT 1", Now: time.Now(),
		Tables: append(slices.Sorted(maps.Keys(inputs)), tables...), Inputs: inputs}
}

func (f fixture) submitTraced(spec ledger.Spec, columns sourceColumns, tables ...tabledb.Table) ledger.Job {
	spec.Lineage = new(ok(ledger.LineagesOf(f.Local()).Trace(f.ctx, spec, tables, columns)))
	return ok(f.Job(f.ctx, ok(f.Submit(f.ctx, spec, "a", nil, false)).ID))
}

func TestLineageFollowsColumnsThroughOutputsUnderAnyName(t *testing.T) {
	f := setUp(t)
	first := f.submitTraced(specOver("1", "Staged", nil, "people", "scans"), sourceColumns{"Mail": {{Table: "people", Column: "EMail"}}, "n": nil})
	second := f.submitTraced(specOver("2", "", map[string]tabledb.JobID{"alias": first.ID}, "routes"), sourceColumns{
		"both":  {{Table: "alias", Column: "mail"}, {Table: "routes", Column: "id"}},
		"count": {{Table: "alias", Column: "n"}},
		"later": {{Table: "alias", Column: "unrecorded"}},
	})
	lineage := ok(ledger.LineagesOf(f.Ledger).Of(f.ctx, second))
	f.same(lineage.Tables, "[people routes scans]")
	f.same(lineage.Sources.Reads, "[routes staged]")
	f.same(lineage.OfColumn("BOTH"), "[{people email} {routes id}]")
	f.same(lineage.OfColumn("count"), "[]")
	f.same(lineage.OfColumn("later"), "[{people } {scans }]")
	f.same(lineage.Sources.Incomplete(), false)
}

func TestLineageDoesNotGrowWhenAJobReadsItsOwnLastOutput(t *testing.T) {
	f := setUp(t)
	last := f.submitTraced(specOver("first", "total", nil, "history"), nil)
	for night := range 5 {
		last = f.submitTraced(specOver(fmt.Sprint(night), "total", map[string]tabledb.JobID{"total": last.ID}, "scans"), nil)
	}
	f.same(last.Lineage.Tables, "[history scans]")
	f.same(len(last.Lineage.Sources.All), 3)
}

func TestAJobWithoutARecordOfLineageIsReadToTheSafeSide(t *testing.T) {
	f := setUp(t)
	lineages := ledger.LineagesOf(f.Ledger)
	first := ok(f.Submit(f.ctx, specOver("1", "staged", nil, "people"), "a", nil, false))
	second := ok(f.Submit(f.ctx, specOver("2", "", map[string]tabledb.JobID{"staged": first.ID}), "a", nil, false))
	lineage := ok(lineages.Of(f.ctx, second))
	f.same(lineage.OfColumn("any"), "[{people }]")
	f.same(lineage.Sources.Incomplete(), false)

	expired := map[string]tabledb.JobID{"staged": ledger.IDOf("ada", "expired")}
	orphan := ok(f.Submit(f.ctx, specOver("3", "orphan", expired), "a", nil, false))
	f.same(ok(lineages.Of(f.ctx, orphan)).Sources.Incomplete(), true)
	f.same(f.submitTraced(specOver("4", "", map[string]tabledb.JobID{"orphan": orphan.ID}), nil).Lineage.Sources.Incomplete(), true)
	f.is(errOf(lineages.Trace(f.ctx, specOver("5", "", expired), nil, nil)), core.ErrNotFound)
}

func TestAPinOfOtherColumnsThanWerePlannedForgetsTheColumnsLineage(t *testing.T) {
	f := setUp(t)
	f.load("people", "a", file{name: "one"})
	table, columns := ok(f.Table(f.ctx, "people")), sourceColumns{"row": {{Table: "people", Column: "n"}}}
	early := f.submitTraced(specOver("1", "", nil, "people"), columns, table)
	late := f.submitTraced(specOver("2", "", nil, "people"), columns, table)
	f.same(ok(f.Pin(f.ctx, early.Attempt, early.Epoch, []tabledb.Table{table})).Lineage.OfColumn("row"), "[{people n}]")

	ok(f.commit(ok(f.begin("people", "a", file{name: "two"})), []piece.Column{numbers[0], {Name: "email", Type: "VARCHAR"}}))
	f.same(ok(f.Pin(f.ctx, late.Attempt, late.Epoch, []tabledb.Table{ok(f.Table(f.ctx, "people"))})).Lineage.OfColumn("row"), "[{people }]")
}

func TestAPinForgetsTheColumnsLineageIfAnInputWasBoundAgainToOtherColumns(t *testing.T) {
	f := setUp(t)
	spec := specOver("1", "staged", nil)
	spec.Deferral = new(ledger.Deferral)
	input := ok(f.Submit(f.ctx, spec, "a", nil, false))
	bind := func(column string) {
		bound := specOver("1", "staged", nil, "people")
		bound.Deferral, bound.Binds = spec.Deferral, new(input)
		f.submitTraced(bound, sourceColumns{"x": {{Table: "people", Column: column}}})
	}
	reader := func(request string) ledger.Job {
		return f.submitTraced(specOver(request, "", map[string]tabledb.JobID{"staged": input.ID}), sourceColumns{"y": {{Table: "staged", Column: "x"}}})
	}
	bind("tier")
	before := reader("2")
	input = ok(f.Retry(f.ctx, input.Attempt, "a"))
	bind("email")
	after := reader("3")
	f.same(ok(f.Pin(f.ctx, before.Attempt, before.Epoch, nil)).Lineage.OfColumn("y"), "[{people }]")
	f.same(ok(f.Pin(f.ctx, after.Attempt, after.Epoch, nil)).Lineage.OfColumn("y"), "[{people email}]")
}

func TestAPinForgetsTheColumnsLineageIfAnInputsOwnPinHasChangedIt(t *testing.T) {
	for name, planned := range map[string]sourceColumns{"query": {"x": {{Table: "s.t", Column: "n"}}}, "program": nil} {
		t.Run(name, func(t *testing.T) {
			d := createDaily(setUp(t), days{"day=1": 1})
			input := d.submitTraced(d.readerSpec(nil), planned, d.toPin()...)
			reader := d.submitTraced(specOver("2", "", map[string]tabledb.JobID{"staged": input.ID}, "people"), sourceColumns{"y": {{Table: "staged", Column: "x"}}})
			d.same(reader.Lineage.OfColumn("y"), "[]")
			d.insertFromPeople()
			ok(d.Pin(d.ctx, input.Attempt, input.Epoch, d.toPin()))
			d.same(ok(d.Pin(d.ctx, reader.Attempt, reader.Epoch, nil)).Lineage.OfColumn("y"), "[{people }]")
		})
	}
}

func TestAPinKeepsTheColumnsLineageIfItsInputRanAsPlanned(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	d.insertFromPeople()
	input := d.submitTraced(d.readerSpec(nil), sourceColumns{"x": {{Table: "s.t", Column: "n"}}, "count": nil}, d.toPin()...)
	reader := d.submitTraced(specOver("2", "", map[string]tabledb.JobID{"staged": input.ID}), sourceColumns{"y": {{Table: "staged", Column: "count"}}})
	d.insertFromPeople()
	ok(d.Pin(d.ctx, input.Attempt, input.Epoch, d.toPin()))
	d.same(ok(d.Pin(d.ctx, reader.Attempt, reader.Epoch, nil)).Lineage.OfColumn("y"), "[]")
}

func TestAStatementThatLosesARaceGainsTheSourcesOfThePartitionThatItNames(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	j := d.submitTraced(d.readerSpec(d.Write(ledger.Append)), nil)
	j = ok(d.Pin(d.ctx, j.Attempt, j.Epoch, d.toPin()))
	d.insertFromPeople()
	j = d.finish(j, adding(days{"day=3": 1}))
	d.same([]any{strings.Contains(j.Reason, "day=2"), j.Lineage.Sources.Reads}, "[true [people s.t]]")
}

func TestAJobThatFailsBeforeItsPinGainsTheSourcesOfItsFinishedInputs(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	spec := d.readerSpec(nil)
	spec.Lineage = new(ok(ledger.LineagesOf(d.Ledger).Trace(d.ctx, spec, nil, nil)))
	spec.Inputs["unbound"], spec.Inputs["expired"] = d.deferred("1").ID, ledger.IDOf("ada", "expired")
	j := ok(d.Submit(d.ctx, spec, "a", nil, false))
	d.insertFromPeople()
	sources := ok(d.Fail(d.ctx, j.Attempt, j.Epoch, "Binder Error")).Lineage.Sources
	d.same([]any{sources.All[0].Name, sources.Incomplete()}, "[people false]")
}

func TestAPinWithANewPlanTracesItsColumns(t *testing.T) {
	f := setUp(t)
	lineages, people := ledger.LineagesOf(f.Ledger), func() []tabledb.Table { return []tabledb.Table{ok(f.Table(f.ctx, "people"))} }
	f.is(f.restrict("people", "n"), nil)
	f.load("people", "a", file{name: "one"})
	j := f.submitTraced(specOver("1", "", nil, "people"), sourceColumns{"last": nil, "count": nil}, people()...)
	f.same(ok(lineages.NeedsPlan(f.ctx, j, people())), false)

	ok(f.commit(ok(f.begin("people", "a", file{name: "two"})), []piece.Column{numbers[0], {Name: "tier", Type: "VARCHAR"}}))
	f.same(ok(lineages.NeedsPlan(f.ctx, j, people())), true)
	j = ok(lineages.Pin(f.ctx, j.Attempt, j.Epoch, people(), sourceColumns{"last": {{Table: "people", Column: "n"}}, "count": nil}))
	regions := ledger.RegionsOf(ok(f.residency().Rules(f.ctx)), j)
	f.same([]bool{regions.Of("last").Restricts(), regions.Of("count").Restricts()}, []bool{true, false})
}
