package ledger_test

import (
	"context"
	"slices"
	"testing"

	"braid/internal/base/drift"
	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

const narrowStruct, driftedStruct = "STRUCT(ms BIGINT, build DATE)", "STRUCT(ms DOUBLE, build DATE)"

// commitAs commits one split of one column, whose values allow every widening or none.
func (f fixture) commitAs(begun tabledb.Loading, typ string, allows bool) error {
	columns := []piece.Column{{Name: "x", Type: typ}}
	split := piece.Split{File: piece.File{Hash: hash(begun.Sources[0].ID.String()), Size: 100}, Rows: 1, Partition: begun.Sources[0].Partition}
	listed := ok(f.at(begun.Site).Lists().Write(f.ctx, begun.ID, columns, nil, []piece.Split{split}))
	if allows {
		listed.Widenings = slices.DeleteFunc(drift.AllowedBy(columns), func(w string) bool { return w == drift.PlaceOf(columns[0]).To(drift.Any) })
	}
	_, err := f.site(begun.Site).CommitListed(f.ctx, begun, listed)
	return err
}

func TestALoadThatAllowsNoWideningStopsOneThatHasBegun(t *testing.T) {
	f := setUp(t)
	f.is(f.commitAs(ok(f.begin("t", "a", file{"small", "p=1"})), narrowStruct, true), nil)
	widening := ok(f.begin("t", "a", file{"fraction", "p=1"}))
	f.same(len(widening.Widenings), 1)
	f.is(f.commitAs(ok(f.begin("t", "b", file{"large", "p=1"})), narrowStruct, false), nil)
	f.is(f.commitAs(ok(f.begin("t", "b", file{"small again", "p=1"})), narrowStruct, true), nil)
	f.is(f.commitAs(widening, driftedStruct, true), core.ErrInvalid)
	f.same(f.table().Columns[0].Type, narrowStruct)
}

// So it is too with a table that was stored without any widenings.
func TestRowsThatAllowedNoWideningKeepTheirTypes(t *testing.T) {
	f := setUp(t)
	f.is(f.commitAs(ok(f.begin("t", "a", file{"old", "p=1"})), narrowStruct, false), nil)
	f.is(f.commitAs(ok(f.begin("t", "a", file{"small", "p=1"})), narrowStruct, true), nil)
	f.is(f.commitAs(ok(f.begin("t", "a", file{"fraction", "p=1"})), driftedStruct, true), core.ErrInvalid)
}

func TestNarrowSplitsJoinADriftedTableOnlyIfTheyAllowItOrHealIt(t *testing.T) {
	f := setUp(t)
	first := ok(f.offer("a", tabledb.Intent{}, at(1, "p=1", "small")))
	f.is(f.commitAs(first, narrowStruct, true), nil)
	small, large := ok(f.offer("b", tabledb.Intent{}, at(2, "p=2", "another"))), ok(f.offer("b", tabledb.Intent{}, at(3, "p=2", "large")))
	f.is(f.commitAs(ok(f.offer("a", tabledb.Intent{}, at(4, "p=3", "fraction"))), driftedStruct, true), nil)
	f.is(f.commitAs(small, narrowStruct, true), nil)
	f.is(f.commitAs(large, narrowStruct, false), core.ErrInvalid)
	healing := ok(f.BeginLoad(f.ctx, "t", "a/0", tabledb.Offer{Sources: []tabledb.Source{at(1, "p=1", "small")},
		Lost: func(context.Context, []tabledb.Load) ([]tabledb.LoadPartition, error) {
			return []tabledb.LoadPartition{{Load: first.ID, Partition: "p=1"}}, nil
		}}))
	f.same(healing.Heals, true)
	f.is(f.commitAs(healing, narrowStruct, false), nil)
	f.same([]any{f.table().Columns[0].Type, f.rows("t")}, []any{driftedStruct, 3})
}
