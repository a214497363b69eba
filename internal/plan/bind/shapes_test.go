package bind

import (
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel/duck"
	"braid/internal/plan/rel"
	"braid/internal/plan/syntax"
)

// everyClause is split as it stands, and has a node of nearly every class.
const everyClause = `WITH c(x) AS (SELECT DISTINCT a FROM t UNION ALL SELECT 1)
	SELECT t.* REPLACE (a + 1 AS a), CASE WHEN a BETWEEN 1 AND 2 OR b IS NULL THEN b::INT END, (SELECT max(x ORDER BY x) FROM c),
		lag(a) OVER (PARTITION BY b ORDER BY a), list_transform([a], lambda e: e)
	FROM t JOIN (FROM c) d ON a = x, unnest([a]) u(item) ORDER BY a LIMIT 3`

// bound binds a tree over the table t(a, b, unread), and lists the Opaque nodes.
func bound(t *testing.T, db *duck.DB, tree syntax.Node) (opaque []*rel.Node) {
	t.Helper()
	table := &rel.Table{Name: "t", Shapes: make([]rel.Shape, 3)}
	for _, name := range []string{"a", "b", "unread"} {
		table.Columns = append(table.Columns, piece.Column{Name: name, Type: "INTEGER"})
	}
	q, err := Query(&rel.Typist{Ask: db.Texts}, tree, []*rel.Table{table})
	if err != nil {
		t.Fatal(err)
	}
	q.Walk(func(n *rel.Node) {
		if n.Op == rel.Opaque {
			opaque = append(opaque, n)
		}
	})
	return opaque
}

func parsed(t *testing.T, sql string) (*duck.DB, syntax.Node) {
	t.Helper()
	db, err := duck.Open("SELECT 1")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(db.Close)
	tree, err := syntax.Parse(db.Texts, sql)
	if err != nil {
		t.Fatal(err)
	}
	return db, tree
}

// This plays a newer DuckDB, which has added a field to one class of node or another.
func TestNewFieldAnywhereLeavesItsBlockToDuckDB(t *testing.T) {
	db, tree := parsed(t, everyClause)
	if opaque := bound(t, db, tree); len(opaque) > 0 {
		t.Fatalf("the query is not split even as it is: %s", opaque[0].Reason)
	}
	var nodes []syntax.Node
	tree.Walk(func(n syntax.Node) bool {
		nodes = append(nodes, n)
		return true
	})
	for _, n := range nodes {
		n["novelty"] = true
		if opaque := bound(t, db, tree); len(opaque) == 0 || !strings.Contains(opaque[0].Reason, "the field novelty") {
			t.Errorf("a new field went unnoticed in %v", n)
		}
		delete(n, "novelty")
	}
}

func TestNewClassOrValueIsNoticed(t *testing.T) {
	_, tree := parsed(t, everyClause)
	for _, field := range strings.Fields(`class type kind join_type ref_type setop_type aggregate_handling null_order limit_type start
		exclude_clause subquery_type syntax_type materialized with_ordinality at_clause offset_expr export_state key_targets distinct`) {
		tried := 0
		tree.Walk(func(n syntax.Node) bool {
			if was, has := n[field]; has {
				if n[field] = "NOVELTY"; unknownInTree(tree) == "" {
					t.Errorf("a new %s went unnoticed in %v", field, n)
				}
				n[field], tried = was, tried+1
			}
			return true
		})
		if tried == 0 {
			t.Errorf("the query has no %s", field)
		}
	}
}

// Each of the liberties that are taken with other Opaque nodes rests on knowing what the block means.
func TestUnknownBlockGetsItsTablesUntouched(t *testing.T) {
	db, tree := parsed(t, "SELECT count(*) FROM (SELECT a FROM t WHERE b > 0)")
	tree.Child("from_table").Child("subquery").Child("node")["novelty"] = true
	opaque := bound(t, db, tree)
	if len(opaque) != 1 || strings.Contains(opaque[0].SQL, "count") {
		t.Fatalf("got %d opaque nodes, want one for the subquery alone", len(opaque))
	}
	if n := opaque[0]; n.RowByRow || n.Inputs[0].Op != rel.Scan || len(n.Views[0].Columns) != 3 {
		t.Errorf("the block does not see all rows and columns at once: %+v", n)
	}
}
