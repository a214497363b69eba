package plan_test

import (
	"fmt"
	"strings"
	"testing"

	"braid/internal/base/ddl"
	"braid/internal/plan"
	"braid/internal/plan/dml"
)

func TestAnUpsertKeepsEachColumnsLineage(t *testing.T) {
	statement := *must(ddl.Parse("MERGE INTO o USING c ON o.email = c.email WHEN MATCHED AND c.email > 'a' THEN UPDATE SET n = id, email = c.email " +
		"WHEN NOT MATCHED THEN INSERT VALUES (id, email)"))
	statement.Schema = "main"
	req := dml.Request{Statement: statement, Columns: lineageTables[1].Columns, PartitionedBy: []string{"n"}}
	w := must(plan.RewriteStatement(t.Context(), pool, req, plan.Query{SQL: dml.Probe(statement), Tables: lineageTables}))
	p := must(plan.Make(t.Context(), pool, plan.Query{SQL: w.SQL, Tables: lineageTables, Target: "o"}))
	if got, want := fmt.Sprint(p.Lineage), "[[c.id o.braid_row] [c.email o.braid_row] [] [] [o.braid_row] [o.n]]"; got != want {
		t.Errorf("got %s, want %s", got, want)
	}
}

func TestAColumnThatAnUpdateDoesNotSetKeepsItsOwnLineage(t *testing.T) {
	statement := *must(ddl.Parse("MERGE INTO o USING c ON o.email = c.email WHEN MATCHED THEN UPDATE SET n = id"))
	statement.Schema = "main"
	req := dml.Request{Statement: statement, Columns: lineageTables[1].Columns, PartitionedBy: []string{"n"}}
	w := must(plan.RewriteStatement(t.Context(), pool, req, plan.Query{SQL: dml.Probe(statement), Tables: lineageTables}))
	p := must(plan.Make(t.Context(), pool, plan.Query{SQL: w.SQL, Tables: lineageTables, Target: "o"}))
	if got := fmt.Sprint(p.Lineage[1]); !strings.Contains(got, "o.email") || strings.Contains(got, "c.") {
		t.Errorf("the column email comes from %s", got)
	}
}
