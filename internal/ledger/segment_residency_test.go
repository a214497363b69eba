package ledger_test

import (
	"crypto/rand"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/decide/access"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// insertFromPeople writes rows whose day comes from people.born, and whose n from people.pay.
func (d daily) insertFromPeople() {
	lineage := &ledger.Lineage{Sources: access.Table("people"), Tables: []string{"people"},
		Columns: map[string][]tabledb.SourceColumn{"day": {{Table: "people", Column: "born"}}, "n": {{Table: "people", Column: "pay"}}}}
	w := adding(days{"day=2": 1})
	w.Adds[0].Bounds = []piece.Stats{{Column: "day", Min: "2", Max: "2"}, {Column: "n", Min: "7", Max: "9"}}
	d.finish(ok(d.Submit(d.ctx, ledger.Spec{RequestID: rand.Text(), Writes: d.Write(ledger.Append), Lineage: lineage}, "a", nil, true)), w)
}

func TestRulesAndSourcesReachTheRowsThatATableGainsLater(t *testing.T) {
	d := createDaily(setUp(t), days{"day=1": 1})
	residency, spec := ledger.ResidencyOf(d.Ledger), d.readerSpec(nil)
	spec.Lineage = new(ok(ledger.LineagesOf(d.Ledger).Trace(d.ctx, spec, d.toPin(), map[string][]tabledb.SourceColumn{"x": {{Table: "s.t", Column: "n"}}})))
	j := ok(d.Submit(d.ctx, spec, "a", nil, false))
	d.insertFromPeople()

	d.is(errOf(residency.Restrict(d.ctx, "people", tabledb.Rule{Sites: []piece.Site{"a", "b"}, Columns: []string{"born"}})), core.ErrInvalid)
	ok(residency.Restrict(d.ctx, "people", tabledb.Rule{Sites: []piece.Site{"a", "b"}, Columns: []string{"pay"}}))
	d.same(ok(residency.Enforce(d.ctx, "people")).Bounds, true)
	d.same(d.latest().Segments[1].Bounds, []piece.Stats{{Column: "day", Min: "2", Max: "2"}})

	j = ok(d.Pin(d.ctx, j.Attempt, j.Epoch, d.toPin()))
	d.same(j.Lineage.Tables, []string{"people"})
	d.same([]bool{j.Regions["s.t"].Of("n").Restricts(), j.Regions["s.t"].Of("day").Restricts()}, []bool{true, false})
	d.same(ledger.RegionsOf(ok(residency.Rules(d.ctx)), j).Of("x").Restricts(), true)

	d.is(residency.Release(d.ctx, d.Definition.Job), nil)
	d.same(len(ok(residency.OfInputs(d.ctx, d.toPin()))), 0)
	d.insertFromPeople()
	d.same(len(ok(residency.OfInputs(d.ctx, d.toPin()))), 1)
}
