package ledger_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
)

var rollup = piece.Name("rollup")

func (f fixture) slices() ledger.Slices { return ledger.SlicesOf(f.Ledger) }

func (f fixture) register(recipe piece.ID) ledger.Series {
	return ok(f.slices().Register(f.ctx, ledger.Series{Recipe: recipe, Table: "t", Plan: []byte("plan"), User: "ada"}))
}

// unit loads one file into table t.
func (f fixture) unit(site piece.Site, name, partition string) piece.Unit {
	return ledger.UnitOf(f.load("t", site, file{name, partition}), partition)
}

func (f fixture) beginSlice(units ...piece.Unit) (ledger.Slice, error) {
	return f.slices().Begin(f.ctx, rollup, units, "a")
}

func TestASliceIsVisibleFromItsPublishingUntilItsDrop(t *testing.T) {
	f := setUp(t)
	one, two := f.unit("a", "one", "day=1"), f.unit("b", "two", "day=1")
	f.is(errOf(f.beginSlice(one)), core.ErrNotFound)
	f.register(rollup)
	f.loseNextAnswer(func() {})
	begun := ok(f.beginSlice(two, one))
	f.same(ok(f.beginSlice(one, two)).Attempt, begun.Attempt)
	f.is(errOf(f.beginSlice(one)), core.ErrChanged)
	f.same(rowsOf(ok(f.Input(f.ctx, begun.Job))[0]), 2)
	f.same(len(ok(f.slices().Of(f.ctx, rollup))), 1)
	f.same(len(ok(f.slices().Published(f.ctx, rollup))), 0)
	f.same(f.life(begun.Attempt), ledger.Alive)

	ok(f.Publish(f.ctx, begun.Attempt, 1, manifest("part", 200), nil))
	f.same(ok(f.WaitJob(f.ctx, begun.Job.ID)).State, ledger.Finished)
	want := piece.Slice{Recipe: rollup, Attempt: begun.Attempt, Units: []piece.Unit{one, two}, Rows: 200, Bytes: 2000}
	f.same(ok(f.slices().Published(f.ctx, rollup)), []piece.Slice{want})
	read, m, err := f.slices().Read(f.ctx, begun.Attempt)
	f.same([]any{read, len(m.Parts), m.Parts[0].Sites, err}, []any{want, 200, "[a b]", nil})
	f.same(ok(f.Tidy(f.ctx)), 0)
	f.same(f.life(begun.Attempt), ledger.Kept)

	f.is(f.slices().Drop(f.ctx, begun.Attempt), nil)
	f.same(len(ok(f.slices().All(f.ctx))), 0)
	_, _, err = f.slices().Read(f.ctx, begun.Attempt)
	f.is(err, core.ErrNotFound)
	f.same(f.life(begun.Attempt), ledger.Dead)
	f.is(errOf(f.publish(begun.Job)), core.ErrFenced)
	f.same(f.life(ok(f.beginSlice(one, two)).Attempt), ledger.Alive)
}

func TestASeriesGetsItsPlanOnce(t *testing.T) {
	f := setUp(t)
	unit := f.unit("a", "one", "")
	ok(f.slices().Register(f.ctx, ledger.Series{Recipe: rollup, Table: "t"}))
	f.is(errOf(f.beginSlice(unit)), core.ErrInvalid)
	for _, plan := range []string{"first", "second"} {
		ok(f.slices().Update(f.ctx, rollup, func(s *ledger.Series) { s.Plan, s.Notes = []byte(plan), []byte(plan) }))
	}
	series := ok(f.slices().AllSeries(f.ctx))[0]
	f.same(string(series.Plan)+" "+string(series.Notes), "first second")
	m := manifest("part", 1)
	m.Account.Sent = piece.NewTraffic(map[[2]piece.Site]int64{{"a", "b"}: 77})
	ok(f.Publish(f.ctx, ok(f.beginSlice(unit)).Attempt, 1, m, nil))
	f.same(ok(f.slices().All(f.ctx))[0].Job.Output.Sent, 77)
	ok(f.slices().Update(f.ctx, rollup, func(s *ledger.Series) { s.Stopped = "it does not pay" }))
	f.is(errOf(f.beginSlice(f.unit("a", "two", ""))), core.ErrInvalid)
}
