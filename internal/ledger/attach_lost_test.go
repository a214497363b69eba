package ledger_test

import (
	"math/rand/v2"
	"testing"

	"braid/internal/base/codec"
	"braid/internal/decide/intact"
	"braid/internal/ledger/core"
	"braid/internal/ledger/tabledb"
)

// listLost records a listing of table t at site a that has no files. Its load is therefore buried at once.
func (f fixture) listLost(from tabledb.Attachment, lost *intact.Record, incomplete ...string) (tabledb.Attachment, error) {
	from.Site, from.Location = "a", "/shared"
	listing := tabledb.Listing{Attachment: from, Load: ok(f.BeginEmpty(f.ctx, "t", "a/0")), Columns: numbers}
	listing.SetLost(lost, incomplete)
	at, err := f.CommitListing(f.ctx, listing)
	if err != nil {
		f.is(f.AbandonLoad(f.ctx, listing.Load), nil)
	}
	return at, err
}

// largeLoss takes several chunks.
func largeLoss() *intact.Record {
	gap := intact.Gap{Partition: "day=1"}
	for range 10_000 {
		gap.Missing = append(gap.Missing, intact.Missing{Content: rand.Uint64()})
	}
	return &intact.Record{Gaps: []intact.Gap{gap}}
}

func TestWhatAnAttachmentHasLostIsKeptForJustAsLongAsItPointsToIt(t *testing.T) {
	f := setUp(t)
	first, lost := ok(f.listLost(tabledb.Attachment{}, nil)), largeLoss()
	second := ok(f.listLost(first, lost, "day=1"))
	chunks := f.blobs()
	f.is(errOf(f.listLost(first, largeLoss(), "day=1")), core.ErrChanged)
	ok(f.listLost(second, nil, "day=1"))
	ok(f.Tidy(f.ctx))
	at := f.table().Attachments[0]
	f.same([]any{chunks > 1, f.blobs(), at.Lacks(), ok(at.ReadLost(f.ctx, &f.Ledger.TableDB)).Equal(*lost)}, []any{true, chunks, "[day=1]", true})

	at = ok(f.listLost(at, &intact.Record{}))
	f.same([]any{f.blobs(), at.Lacks(), ok(at.ReadLost(f.ctx, &f.Ledger.TableDB)).IsZero()}, []any{0, "[]", true})

	f.is(f.Detach(f.ctx, "t", ok(f.listLost(at, lost, "day=1")).Since), nil)
	ok(f.Tidy(f.ctx))
	f.same(f.blobs(), 0)
}

func TestTheWaitsThatCommit571efa79StoredStillHoldJobs(t *testing.T) {
	f := setUp(t)
	var old tabledb.Attachment
	f.is(codec.Canonical.Unmarshal(ok(codec.Canonical.Marshal(map[string]any{
		"Unfinished": []string{"n=1"}, "Emptied": []string{"n=2"}, "Vanished": []string{"n=3"}, "Thinned": map[string]int{"n=4": 2},
		"Had": map[string]tabledb.Partition{"n=5": {Rows: 1}}, "Folders": map[string][]uint64{"n=6": {8}}, "Awaited": map[uint64]uint8{9: 1},
	})), &old), nil)
	const all = "[n=1 n=2 n=3 n=4 n=5 n=6]"
	lost := ok(old.ReadLost(f.ctx, &f.Ledger.TableDB))
	f.same([]any{old.Lacks(), lost.Unlisted, lost.Awaited}, []any{all, all, "[9]"})

	ok(f.listLost(old, &lost, lost.Unlisted...))
	at := f.table().Attachments[0]
	f.same([]any{at.Lacks(), at.Waits, ok(at.ReadLost(f.ctx, &f.Ledger.TableDB)).Equal(lost)}, []any{all, tabledb.Waits{}, true})

	old.Waits = tabledb.Waits{Awaited: map[uint64]uint8{0: 1}} // more markers than it could name
	f.same(old.Lacks(), []string{""})
}
