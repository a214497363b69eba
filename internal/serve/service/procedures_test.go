package service

import (
	"maps"
	"testing"

	"braid/api"
	"braid/internal/serve/auth"
)

func TestNoProcedureIsServedWithoutAGuard(t *testing.T) {
	if err := checkProcedures(procedures); err != nil {
		t.Fatal(err)
	}
	refused := func(what, name string, p procedure) {
		changed := maps.Clone(procedures)
		if changed[name] = p; checkProcedures(changed) == nil {
			t.Errorf("%s would be served with %s", name, what)
		}
	}
	for name, p := range procedures {
		refused("no guard", name, procedure{role: p.role})
		refused("no role", name, procedure{guard: p.guard})
	}
	refused("a guard for another message", api.BraidStatusProcedure, procedure{auth.Read, onAnswer(redactJob)})
	for _, name := range []string{api.BraidRevertProcedure, api.BraidReadPartProcedure, api.BraidSelectPartProcedure, api.BraidCatalogProcedure} {
		refused("the word that it shows no data", name, procedure{auth.Read, showsNoData})
	}
}
