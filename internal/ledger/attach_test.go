package ledger_test

import (
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// list records a listing of table t at site a, in which one file has replaced all others.
func (f fixture) list(from tabledb.Attachment, name string) (tabledb.Attachment, error) {
	from.Site, from.Location = "a", "/shared"
	listing := tabledb.Listing{
		Attachment: from, Load: ok(f.BeginEmpty(f.ctx, "t", "a/0")), Columns: numbers, Retired: map[piece.Owner][]string{},
		Sources: []tabledb.Source{{ID: piece.Name(name)}}, Splits: []piece.Split{{File: piece.File{Hash: splitOf(name)}, Rows: 1}},
	}
	table, _ := f.Table(f.ctx, "t")
	for _, load := range table.Loads {
		if load.Attached != 0 {
			listing.Retired[load.ID] = []string{""}
		}
	}
	f.loseNextAnswer(func() {})
	return f.CommitListing(f.ctx, listing)
}

func TestAListingThatWasOvertakenIsNotRecorded(t *testing.T) {
	f := setUp(t)
	first := ok(f.list(tabledb.Attachment{}, "x"))
	f.is(errOf(f.list(tabledb.Attachment{}, "x")), core.ErrChanged)
	job := f.submit("r", "", "t")
	second := ok(f.list(first, "y"))
	f.is(errOf(f.list(first, "z")), core.ErrChanged)
	f.same([]any{f.rows("t"), second.Since, second.Listings}, []any{1, first.Since, 2})

	pinned := ok(f.Pinned(f.ctx, job.Pin...))[0].Loads[0]
	f.same([]any{ok(f.Splits(f.ctx, pinned))[0].Hash, f.life(pinned.ID)}, []any{splitOf("x"), ledger.Kept})
	ok(f.Cancel(f.ctx, job.Attempt, ""))
	f.same(f.life(pinned.ID), ledger.Dead)
}

func TestAnAttachmentThatHasEndedTakesNoListing(t *testing.T) {
	f := setUp(t)
	for _, end := range []func(tabledb.Attachment, int64) error{
		func(at tabledb.Attachment, _ int64) error { return f.Detach(f.ctx, "t", at.Since) },
		func(_ tabledb.Attachment, seen int64) error {
			return errOf(f.DropAsOf(f.ctx, "t", tabledb.Selection{}, seen))
		},
		func(tabledb.Attachment, int64) error { return f.ForgetSite(f.ctx, "a") },
	} {
		at := ok(f.list(tabledb.Attachment{}, "x"))
		seen := ok(f.Table(f.ctx, "t")).Version
		at = ok(f.list(at, "y"))
		f.is(end(at, seen), nil)
		f.is(errOf(f.list(at, "z")), core.ErrChanged)
		table, _ := f.Table(f.ctx, "t")
		f.same([]any{len(table.Loads), len(table.Attachments)}, []any{0, 0})
	}
}

func TestAPartitionWhoseNameIsNotUTF8IsRefused(t *testing.T) {
	f := setUp(t)
	f.load("t", "a", file{"x", "city=Oslo"})
	listing := tabledb.Listing{Attachment: tabledb.Attachment{Site: "a", Location: "/lake"}, Load: ok(f.BeginEmpty(f.ctx, "t", "a/0")), Columns: numbers}
	listing.Sources = []tabledb.Source{{ID: piece.Name("y"), Partition: "city=Z\xfcrich"}}
	f.is(errOf(f.CommitListing(f.ctx, listing)), core.ErrInvalid)
}

func TestAFirstListingSeesACopyThatComesIntoAnotherPartitionAsItCommits(t *testing.T) {
	t.Parallel()
	for _, how := range []string{"loaded", "reverted"} {
		t.Run(how, func(t *testing.T) {
			f := setUp(t)
			f.add("b", plainly, at(1, "day=0", "other"), at(2, "day=1", "x"))
			fix, other := f.add("b", replacing, at(2, "day=1", "fixed")), f.near()
			file := at(3, "day=2", "x")
			listing := tabledb.Listing{
				Attachment: tabledb.Attachment{Site: "a", Location: "/shared"}, Load: ok(f.BeginEmpty(f.ctx, "t", "a/0")), Columns: numbers,
				Sources: []tabledb.Source{file}, New: []tabledb.Source{file}, Splits: []piece.Split{{File: piece.File{Hash: splitOf("x")}, Rows: 1, Partition: "day=2"}},
			}
			f.kv.overtake.Store(new(func() {
				if f.kv.overtake.Store(nil); how == "loaded" {
					other.add("b", plainly, at(4, "day=3", "x"))
				} else {
					ok(other.at("b").Revert(f.ctx, "t", fix.ID, "b/0", false))
				}
			}))
			f.is(errOf(f.CommitListing(f.ctx, listing)), core.ErrInvalid)
		})
	}
}

func TestADetachTakesTheSealsThatCoveredItsRows(t *testing.T) {
	f := setUp(t)
	listing := tabledb.Listing{Attachment: tabledb.Attachment{Site: "a", Location: "/lake"}, Load: ok(f.BeginEmpty(f.ctx, "t", "a/0")), Columns: numbers}
	listing.Sources = []tabledb.Source{{ID: piece.Name("x"), Partition: "day=2027-01-04"}}
	listing.Splits = []piece.Split{{File: piece.File{Hash: splitOf("x")}, Partition: "day=2027-01-04", Rows: 1}}
	ok(f.CommitListing(f.ctx, listing))
	f.load("t", "b", file{"y", "day=2027-01-04"})
	f.seal("a", "day=2027-01-04")
	f.seal("b", "day=2027-01-04")
	f.is(f.Detach(f.ctx, "t", f.table().Attachments[0].Since), nil)
	f.same([]any{f.table().Seals, f.dropped("a")}, "[[{b day=2027-01-04}] [day=2027-01-04]]")
}

func TestATableThatEndsWithItsDetachLeavesNothingToTheNextOfItsName(t *testing.T) {
	f := setUp(t)
	listing := tabledb.Listing{Attachment: tabledb.Attachment{Site: "a", Location: "/lake"}, Load: ok(f.BeginEmpty(f.ctx, "t", "a/0")), Columns: numbers}
	listing.Sources = []tabledb.Source{{ID: piece.Name("x"), Partition: "day=2027-01-04"}}
	listing.Splits = []piece.Split{{File: piece.File{Hash: splitOf("x")}, Partition: "day=2027-01-04", Rows: 1}}
	f.is(f.Detach(f.ctx, "t", ok(f.CommitListing(f.ctx, listing)).Since), nil)
	f.load("t", "b", file{"y", "day=2027-01-04"})
	f.same([]any{f.table().Losers, f.dropped("a")}, "[[] []]")
}
