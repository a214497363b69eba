package ledger_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func TestWorkAheadOfASubmissionCountsOnlyIfThatVeryWriteApplies(t *testing.T) {
	f := setUp(t)
	submit := func(spec ledger.Spec, tables []tabledb.Table, meanwhile func(piece.Owner)) (ahead piece.Owner, j ledger.Job, err error) {
		j, err = f.Submit(f.ctx, spec, "a", tables, true, func(j ledger.Job) {
			ahead = j.Attempt
			meanwhile(ahead)
		})
		return ahead, j, err
	}
	disown := func(attempt piece.Owner) { f.is(ledger.Disown(f.ctx, f.Ledger, attempt), nil) }

	ahead, j, err := submit(ledger.Spec{RequestID: "sound"}, nil, func(piece.Owner) { f.loseNextAnswer(func() {}) })
	f.is(err, nil)
	disown(ahead)
	f.same([]any{j.Attempt, f.life(ahead)}, []any{ahead, ledger.Alive})

	ahead, j, err = submit(ledger.Spec{RequestID: "stale"}, []tabledb.Table{{Name: "t", Version: 1}}, func(piece.Owner) {})
	f.is(err, nil)
	f.same([]any{j.State, f.life(j.Attempt), f.life(ahead)}, []any{ledger.Waiting, ledger.Alive, ledger.Dead})

	ahead, j, err = submit(ledger.Spec{RequestID: "slow"}, nil, disown)
	f.is(err, nil)
	f.same([]any{j.State, f.life(j.Attempt), f.life(ahead)}, []any{ledger.Waiting, ledger.Alive, ledger.Dead})

	ahead, _, err = submit(ledger.Spec{RequestID: "refused", Consulted: []ledger.Use{{Key: tableKey, Revision: 1}}}, nil, func(piece.Owner) {})
	f.is(err, core.ErrChanged)
	f.same(f.life(ahead), ledger.Unknown)
	disown(ahead)
	disown(ahead)
	f.same(f.life(ahead), ledger.Dead)
}

func TestASubmissionPinsAFinishedOutputUnlessItIsDroppedFirst(t *testing.T) {
	f := setUp(t)
	for request, dropped := range map[string]bool{"kept": false, "dropped": true} {
		source := ok(f.publish(ok(f.Submit(f.ctx, ledger.Spec{RequestID: request}, "a", nil, true))))
		spec := ledger.Spec{RequestID: "reads " + request, Tables: []string{"o"}, Inputs: map[string]tabledb.JobID{"o": source.ID}}
		reader := ok(f.Submit(f.ctx, spec, "a", []tabledb.Table{ok(f.OutputTable(f.ctx, "o", source, nil))}, true, func(ledger.Job) {
			if dropped {
				ok(f.DropOutput(f.ctx, source.ID, "just in time"))
			}
		}))
		if f.same(reader.State == ledger.Waiting, dropped); !dropped {
			f.same(reader.Pin[0].Reading.Manifest, source.Output.Manifest)
			f.is(errOf(f.DropOutput(f.ctx, source.ID, "too late")), core.ErrInvalid)
		}
	}
}
