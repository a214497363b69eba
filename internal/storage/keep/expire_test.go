package keep

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh/meshtest"
	"braid/internal/storage/outbox"
)

func TestAProgramGoesOnlyOnceItHasLongHadNoJob(t *testing.T) {
	ctx := t.Context()
	book := ledgertest.Open(ledgertest.Client(t), meshtest.Start(t, "a/0").Mesh("a/0").Identity(), new(ledgertest.Disks).At("a"), 1)
	keeper := &leadership{Keeper: &Keeper{Config: Config{Ledger: book}}}
	must := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	store := func(request string) ledger.Spec {
		blob, err := book.PutProgram(ctx, ledger.IDOf("", request), piece.Program{Mapper: request})
		must(err)
		return ledger.Spec{RequestID: request, Program: blob}
	}
	store("abandoned")
	slow := store("slow")
	must(keeper.dropUnclaimedPrograms(ctx))
	for id, since := range keeper.unclaimed {
		keeper.unclaimed[id] = since.Add(-unclaimedFor)
	}
	j, err := book.Submit(ctx, slow, "a", nil, true)
	must(err)
	store("under way")
	must(keeper.dropUnclaimedPrograms(ctx))

	left, err := book.UnclaimedPrograms(ctx)
	if must(err); !slices.Equal(left, []tabledb.JobID{ledger.IDOf("", "under way")}) {
		t.Errorf("the programs without a job are %v, and should be only that of the submission which is under way", left)
	}
	if _, err := book.Program(ctx, j); err != nil {
		t.Errorf("a job that was slow to be recorded has lost its program: %v", err)
	}
}

func TestALoadIsNotGivenUpWhileItsSiteKeepsTheNoticeOfItsSuccess(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	box, err := outbox.Open(r.meshes.Mesh("a/0"), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	box.Serve(nil)
	announce := func(table string) tabledb.Notice {
		n := tabledb.Notice{Run: tabledb.Run{Announcement: r.book.NewRun(ctx, table)}, Table: table, Loader: "a/0", Found: []tabledb.Finding{{Listed: []tabledb.FoundFile{{Path: 1}}}}}
		_, err := r.book.Announce(ctx, n)
		r.must(err)
		return n
	}
	announce("killed")
	success := announce("Done")
	success.Stage = tabledb.Loaded
	r.must(box.Keep(ctx, outbox.PendingNotice{Notice: success}))

	r.must(r.terms["a"].abandon(ctx, Policy{}))
	open, err := r.book.OpenLoads(ctx)
	if r.must(err); len(open) != 1 || open[0].ID != success.Announcement {
		t.Errorf("%d loads are still open, and it should be just the one that has succeeded", len(open))
	}
}
