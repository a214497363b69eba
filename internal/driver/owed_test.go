package driver

import (
	"slices"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
	"braid/internal/mesh"
	"braid/internal/mesh/meshtest"
	"braid/internal/piece"
)

func TestANewDriverWaitsForADarkSiteUnlessTheLastOneHadItsAnswer(t *testing.T) {
	ctx := t.Context()
	must := func(j ledger.Job, err error) ledger.Job {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
		return j
	}
	book := ledgertest.Open(ledgertest.Client(t), meshtest.Start(t, "a/0").Mesh("a/0").Identity(), new(ledgertest.Disks).At("a"), 1)
	j := must(book.Submit(ctx, ledger.Spec{RequestID: "1", SQL: "SELECT 1", Now: time.Now()}, "a", nil, true))
	first := &attempt{term: &term{Office: &Office{Config: Config{Ledger: book}}}, ctx: ctx, record: j}
	go first.remember(&inquiry{unheard: map[piece.Site]concern{"c": debtor}}, []piece.Site{"b", "c"})
	for deadline := time.Now().Add(time.Minute); len(j.Heard) == 0 && time.Now().Before(deadline); pause(ctx, lookEvery/10) {
		j = must(book.Job(ctx, j.ID))
	}

	j = must(book.Claim(ctx, j.ID, j.Epoch, "d"))
	table := ledger.Table{Loads: []ledger.Load{{Site: "b"}, {Site: "c"}}}
	concerns := func(j ledger.Job) []concern {
		return []concern{concernOf("b", mesh.Serving, table, j), concernOf("c", mesh.Serving, table, j)}
	}
	if got := concerns(j); !slices.Equal(got, []concern{loader, debtor}) {
		t.Errorf("the site that has answered and the one that has not are of concern %v", got)
	}
	if got := concerns(must(book.StartOver(ctx, j.Attempt, j.Epoch, "for a new pin"))); !slices.Equal(got, []concern{debtor, debtor}) {
		t.Errorf("for another pin, they are of concern %v", got)
	}
}

func TestADarkSiteThatLoadsATableIsAwaitedThoughItHoldsNoneOfItsRows(t *testing.T) {
	for name, table := range map[string]ledger.Table{
		"it is declared, and has sealed an empty partition": {Declaration: ledger.Declaration{Sites: []piece.Site{"b"}}, Seals: []ledger.Seal{{Site: "b"}}},
		"its rows lie at an heir":                           {Loads: []ledger.Load{{Site: "a", Loader: "b/0"}}},
		"its rows were dropped":                             {Losers: []piece.Site{"b"}},
		"its rows have expired":                             {LastDropped: map[piece.Site]string{"b": "day=2027-01-04"}},
	} {
		if got := concernOf("b", mesh.Serving, table, ledger.Job{}); got != debtor {
			t.Errorf("%s, and it is of concern %v", name, got)
		}
		if concernOf("b", mesh.Serving, table, ledger.Job{Spec: ledger.Spec{AllowPartial: true}}) == debtor {
			t.Errorf("%s, and it holds a job that may be partial", name)
		}
		if concernOf("b", mesh.Draining, table, ledger.Job{}) == debtor {
			t.Errorf("%s, and it holds jobs after its drain", name)
		}
		if table.Sites = []piece.Site{"a"}; concernOf("b", mesh.Serving, table, ledger.Job{}) == debtor {
			t.Errorf("%s, and it holds jobs though the table's sites leave it out", name)
		}
	}
}
