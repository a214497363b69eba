package plan_test

import (
	"fmt"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/plan"
)

var lineageTables = []plan.Table{
	{Name: "c", Columns: []piece.Column{{Name: "id", Type: "INTEGER"}, {Name: "Email", Type: "VARCHAR"}, {Name: "pay", Type: "INTEGER"}}},
	{Name: "o", Columns: []piece.Column{{Name: "n", Type: "INTEGER"}, {Name: "email", Type: "VARCHAR"}}},
}

func TestLineageFollowsValuesAndNotDecisions(t *testing.T) {
	t.Parallel()
	const all = "[c.email c.id c.pay]"
	for _, c := range [][2]string{
		{"FROM c", "[c.id] [c.email] [c.pay]"},
		{"SELECT 1, md5(email) || id FROM c WHERE pay > 0 ORDER BY pay", "[] [c.email c.id]"},
		{"SELECT c, to_json(c) FROM c", all + " " + all},
		{"SELECT list_transform([1], lambda x: x + pay), CASE WHEN email = 'a' THEN 1 END FROM c", "[c.pay] [c.email]"},
		{"SELECT sum(pay), count(email), count(DISTINCT email), approx_count_distinct(email) FROM c GROUP BY id", "[c.pay] [] [] []"},
		{"SELECT arg_max(id, pay), sum(id) FILTER (email = 'a'), histogram(email), entropy(email) FROM c", "[c.id c.pay] [c.id] [c.email] [c.email]"},
		{"SELECT email, grouping(email) FROM c GROUP BY ROLLUP (email)", "[c.email] []"},
		{"SELECT n, id FROM c JOIN o USING (email)", "[o.n] [c.id]"},
		{"SELECT email FROM c FULL JOIN o USING (email)", "[c.email o.email]"},
		{"SELECT n, (SELECT max(pay) FROM c WHERE c.email = o.email), (SELECT count(*) FROM c) FROM o", "[o.n] [c.pay] []"},
		{"SELECT email IN (SELECT email FROM c) FROM o", "[c.email o.email]"},
		{"SELECT n, email FROM o UNION SELECT 1, email FROM c", "[o.n] [c.email o.email]"},
		{"SELECT rank() OVER (ORDER BY pay), sum(id) OVER (PARTITION BY email), lag(email) OVER (PARTITION BY email) FROM c", "[] [c.id] [c.email]"},
		{"SELECT fill(id) OVER (ORDER BY pay) FROM c", "[c.id c.pay]"},
		{"WITH w AS MATERIALIZED (FROM c) SELECT a.id, b.email FROM w a JOIN w b USING (pay)", "[c.id] [c.email]"},
		{"WITH RECURSIVE r(x) AS (SELECT 'a' UNION SELECT email FROM c, r) FROM r", all},
		{"PIVOT c ON id IN (1) USING max(email) GROUP BY pay", all + " " + all},
		{"SELECT #2 FROM c", all},
	} {
		p, err := plan.Make(t.Context(), pool, plan.Query{SQL: c[0], Tables: lineageTables})
		check(t, err)
		if got := fmt.Sprint(p.Lineage); got != "["+c[1]+"]" {
			t.Errorf("%s\ngot  %s\nwant [%s]", c[0], got, c[1])
		}
	}
}

func TestAProgramsOutputComesFromEveryColumn(t *testing.T) {
	p := plan.Stream(lineageTables[0], piece.Program{Mapper: "cat"})
	if got := fmt.Sprint(p.Lineage); strings.Count(got, "[c.email c.id c.pay]") != len(p.Columns) {
		t.Error(got)
	}
}
