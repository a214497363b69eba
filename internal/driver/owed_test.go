package driver

import (
	"slices"
	"testing"
	"time"

	"braid/internal/ledger"
	"braid/internal/ledger/ledgertest"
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
	concerns := func(j ledger.Job) []concern { return []concern{concernOf("b", table, j), concernOf("c", table, j)} }
	if got := concerns(j); !slices.Equal(got, []concern{loader, debtor}) {
		t.Errorf("the site that has answered and the one that has not are of concern %v", got)
	}
	if got := concerns(must(book.StartOver(ctx, j.Attempt, j.Epoch, "for a new pin"))); !slices.Equal(got, []concern{debtor, debtor}) {
		t.Errorf("for another pin, they are of concern %v", got)
	}
}
