package ledger_test

import (
	"fmt"
	"testing"

	"braid/internal/decide/access"
	"braid/internal/ledger"
)

func TestReadingGrantsAgainCostsOneLocalCallAndNoRecords(t *testing.T) {
	f := setUp(t)
	var change ledger.Change
	for i := range 1000 {
		change.Grants = append(change.Grants, access.Change{Name: fmt.Sprint("t", i), Users: []string{access.Public}, Revoke: true})
	}
	f.loseNextAnswer(func() {})
	ok(f.Definitions().Apply(f.ctx, specOver("1", "", nil), "a", change))
	ok(ledger.ReadGrants(f.ctx, f.Local()))
	calls, rounds, read := f.kv.calls.Load(), f.kv.rounds.Load(), f.kv.read.Load()
	f.same(ok(ledger.ReadGrants(f.ctx, f.Local())).Of("T999").Allows("ada"), false)
	f.same([]int64{f.kv.calls.Load() - calls, f.kv.rounds.Load() - rounds, f.kv.read.Load() - read}, "[1 0 0]")
}
