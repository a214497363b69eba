package ledger_test

import (
	"testing"
	"time"

	"braid/internal/base/piece"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

func column(name, spelled string) []piece.Column { return []piece.Column{{Name: name, Type: spelled}} }

// attachSnapshot lists, at a site, a Delta table of one file without bounds.
func (f fixture) attachSnapshot(table string, site piece.Site, columns []piece.Column) error {
	at := tabledb.Attachment{Site: site, Location: "/lake", Format: "Delta", Snapshot: &tabledb.Snapshot{Columns: columns}}
	return errOf(f.at(site).CommitListing(f.ctx, tabledb.Listing{
		Attachment: at, Load: ok(f.BeginEmpty(f.ctx, table, piece.Node(site+"/0"))), Columns: columns,
		Sources: []tabledb.Source{{ID: piece.Name(site)}}, Splits: []piece.Split{{File: piece.File{Hash: hash(string(site)), Size: 1}, Rows: 1}},
	}))
}

func TestIDsWithoutBoundsAreNotMadeDoubles(t *testing.T) {
	f := setUp(t)
	f.is(f.attachSnapshot("t", "a", column("id", "BIGINT")), nil)
	f.is(errOf(f.commit(ok(f.offer("b", plainly, at(1, "", "1.5"))), column("id", "DOUBLE"))), core.ErrInvalid)
}

func TestNestedIDsAreNotReadAsDoublesWhicheverComeFirst(t *testing.T) {
	f := setUp(t)
	doubles, ids := column("s", "STRUCT(n DOUBLE)[]"), column("s", "STRUCT(n BIGINT)[]")
	f.is(f.attachSnapshot("lake", "a", doubles), nil)
	f.is(f.attachSnapshot("lake", "b", ids), core.ErrInvalid)

	slower := ok(f.offer("b", plainly, at(2, "", "ids")))
	ok(f.commit(ok(f.offer("a", plainly, at(1, "", "doubles"))), doubles))
	f.is(errOf(f.commit(slower, ids)), core.ErrInvalid)
}

func TestIDsThatCanBeBroughtBackAreNotMadeDoubles(t *testing.T) {
	f := setUp(t)
	ids, stats := column("id", "BIGINT"), []piece.Stats{{Column: "id", Min: "1", Max: "9007199254740993"}}
	ok(f.CommitLoad(f.ctx, ok(f.offer("a", plainly, at(1, "day=1", "ids"))), ids, []piece.Split{{Partition: "day=1", Rows: 1, Stats: stats}}))
	ok(f.commit(ok(f.offer("a", replacing, at(1, "day=1", "small ids"))), ids))
	fraction := ok(f.offer("a", plainly, at(2, "day=2", "1.5")))
	f.is(errOf(f.commit(fraction, column("id", "DOUBLE"))), core.ErrInvalid)
	f.is(f.ReleaseReplaced(f.ctx, time.Now().Add(time.Hour)), nil)
	ok(f.commit(fraction, column("id", "DOUBLE")))
}

func TestALoadBeginsAgainIfAnotherHasSpelledItsColumnOtherwise(t *testing.T) {
	f := setUp(t)
	slower := ok(f.offer("b", plainly, at(2, "", "y")))
	ok(f.commit(ok(f.offer("a", plainly, at(1, "", "x"))), column("Цена", "BIGINT")))
	f.is(errOf(f.commit(slower, column("цена", "BIGINT"))), core.ErrInvalid)
}
