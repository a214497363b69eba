package keep

import (
	"slices"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/ledger/tabledb"
	"braid/internal/mesh/meshtest"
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

func TestACommandThatNobodyRenewsBecomesADebtAndOneThatHasSucceededDoesNot(t *testing.T) {
	r, ctx := newRig(t), t.Context()
	for table, stages := range map[string][]tabledb.Stage{"killed": {tabledb.Searching}, "done": {tabledb.Searching, tabledb.Loaded}} {
		id, err := r.book.Log.NewRun(ctx, table, false)
		r.must(err)
		for _, stage := range stages {
			found := []tabledb.Finding{{Listed: []tabledb.FoundFile{{Path: 1}}}}
			_, err := r.book.Log.Announce(ctx, tabledb.Notice{Run: tabledb.Run{Announcement: id}, Table: table, Loader: "a/0", Stage: stage, Found: found})
			r.must(err)
		}
	}
	r.must(r.terms["a"].abandon(ctx, Policy{}))
	for table, owed := range map[string]int{"killed": 1, "done": 0} {
		tail, err := r.book.Log.Read(ctx, tabledb.TableID(table))
		if r.must(err); len(tail.Open) != 0 || len(tail.Owed.Partitions) != owed {
			t.Errorf("table %s has %d open loads, and is owed %q", table, len(tail.Open), tail.Owed.Partitions)
		}
	}
}
