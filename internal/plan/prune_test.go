package plan_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/lab/tier"
	"braid/internal/plan"
	"braid/internal/plan/rel"
)

// pruningRows has three rows in each split. Its times cross the night in which New York's clocks went forward.
const pruningRows = `CREATE TABLE t AS SELECT range AS id, TIMESTAMP '2020-03-07 12:00' + to_minutes(50 * range) AS ts,
	DATE '2020-03-01' + (range // 2)::INT AS day, TIMESTAMPTZ '2020-03-07 12:00+00' + to_minutes(50 * range) AS instant,
	(range - 9)::INT AS small, 9007199254740980 + range AS big, (range / 4)::DECIMAL(6, 2) AS price, range > 20 AS flag,
	repeat('x', 47 + range // 12) || chr(1114111) || (range % 12)::VARCHAR AS note FROM range(36)`

// randomConstant is near the values of a column, and may be of another type.
func randomConstant(g *generator, column string) string {
	switch column {
	case "ts", "day", "instant":
		text := fmt.Sprintf("'2020-03-%02d%s%02d:%02d:00%s'", 7+g.IntN(2), one(g, " ", "T"), g.IntN(24), one(g, 0, 20, 30), one(g, "", "Z", "+09", "-08", "+05:30"))
		return one(g, text, text, text, "TIMESTAMP "+text, "TIMESTAMPTZ "+text, "TIMESTAMPTZ "+text, "DATE "+text, text[:11]+"'", text+"::TIMESTAMP_S", "NULL")
	case "big":
		return fmt.Sprintf(one(g, "%d", "%d", "'%d'", "%d::DOUBLE", "%d.5", "%d::FLOAT", "%d::HUGEINT"), 9007199254740980+g.IntN(36))
	case "note":
		return "'" + strings.Repeat("x", 47+g.IntN(3)) + one(g, "", "\U0010ffff", "\U0010ffff5", "y") + "'"
	}
	return fmt.Sprintf(one(g, "%d", "%d", "'%d'", "'%d.4'", "'%d.255'", "%d.5", "%d.6::DOUBLE", "%d.1::FLOAT", "(%d > 3)"), g.IntN(12)-2)
}

func randomFilter(g *generator, depth int) string {
	column := one(g, "ts", "ts", "ts", "day", "instant", "small", "big", "price", "flag", "note")
	a, b, c := randomConstant(g, column), randomConstant(g, column), randomConstant(g, column)
	if depth > 0 && g.chance(20) {
		return "(" + randomFilter(g, depth-1) + one(g, " AND ", " OR ", " AND NOT ") + randomFilter(g, depth-1) + ")"
	}
	between := fmt.Sprintf("%s BETWEEN %s AND %s", column, a, b)
	return one(g, between, between, fmt.Sprintf("%s IN (%s, %s, %s)", column, a, b, c), column+one(g, " = ", " < ", " >= ", " > ", " <> ")+a)
}

func TestPruningNeverSkipsAMatchingRow(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	const splits, filters = 12, 150
	for i, zone := range []string{"UTC", "America/New_York"} {
		w := newWorld(t, 1, pruningRows)
		w.spread(t, "t", "0", splits)
		must(w.db.Exec("SET GLOBAL TimeZone = '" + zone + "'"))
		g := &generator{Rand: rand.New(rand.NewPCG(*randomSeed, uint64(i)))}
		conditions := []string{"ts BETWEEN '2020-03-08 09:00:00+09' AND TIMESTAMPTZ '2030-01-01'", "ts IN (TIMESTAMPTZ '2030-01-01', '2020-03-08 02:00:00+09')",
			"big BETWEEN 9007199254740993 AND 9007199254740993::DOUBLE", "note > '" + strings.Repeat("x", 48) + "\U0010ffff'"}
		for range filters * *randomWorlds {
			conditions = append(conditions, randomFilter(g, 1))
		}
		byDate := strings.NewReplacer("ts ", "ts::DATE ", "instant ", "instant::date ")
		for _, condition := range conditions[:len(conditions)/2] {
			if cast := byDate.Replace(condition); cast != condition {
				conditions = append(conditions, cast)
			}
		}
		skipped := 0
		for _, condition := range conditions {
			skipped += w.checkPruning(t, zone, condition)
		}
		if skipped < len(conditions)*splits/4 {
			t.Errorf("in %s only %d splits were skipped, which is too few to show anything", zone, skipped)
		}
	}
}

// checkPruning compares the verdict on each split with its rows, and counts those that are skipped.
func (w *world) checkPruning(t *testing.T, zone, condition string) (skipped int) {
	t.Helper()
	splits := w.splits["t"][0]
	matching, err := w.rows("SELECT count(*) FILTER (" + condition + ") FROM t GROUP BY id // 3 ORDER BY id // 3")
	if err != nil {
		return 0 // DuckDB cannot compare these types
	}
	made, err := plan.Make(t.Context(), pool, plan.Query{SQL: "SELECT id FROM t WHERE " + condition, Now: now, TimeZone: strings.TrimPrefix(zone, "UTC"), Tables: w.tables})
	check(t, err)
	scan := made.Stages[0].Sides[0].Scan
	verdicts := must(plan.NewPruner(pool, scan).Judge(t.Context(), splits))
	for i, verdict := range verdicts {
		meetsAll := len(scan.Terms) == 1 && verdict.Meets == 1 && !strings.HasPrefix(condition, "(")
		if verdict.Skip && matching[i][0] != "0" || meetsAll && matching[i][0] != "3" {
			t.Errorf("%s in %s: %s of the 3 rows of split %d match, and the verdict is %+v", condition, zone, matching[i][0], i, verdict)
		}
	}
	return len(rel.Keep(verdicts, func(v piece.FilterMatch) bool { return v.Skip }))
}
