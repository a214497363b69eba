package plan_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"braid/internal/lab/tier"
)

// The column tied has few values, and the partition 9 has a single row.
const windowed = `CREATE TABLE t AS SELECT range AS id, hash(id) % 100000 * 1000 + id AS mixed, if(id = 7, 9, nullif(hash(id + 1) % 3, 0)) AS k,
	nullif(hash(id + 2) % 23, 4)::TINYINT AS tied, if(id < 40, NULL, nullif(id * 37 % 101, 5) - 50) AS v, (v / 8)::DECIMAL(9, 3) AS money,
	['nan', '-0.0', '0', 'inf', '-1.5', NULL][1 + id % 6]::DOUBLE AS odd, ['', 'a', 'a' || chr(0), 'B', 'ä', NULL, 'ab'][1 + id % 7] AS s FROM range(300)`

func verifyInRanges(t *testing.T, w *world, seed uint64, scale int64, query string) {
	r := w.newRun(t, seed, scale)
	if !r.verify(t, query, false) || !slices.ContainsFunc(r.steps, func(step string) bool { return strings.Contains(step, "in ranges") }) {
		t.Errorf("DuckDB gave no answer, or the steps %q have no ranges, for %s", r.steps, query)
	}
}

func TestWindowsByRangesEqualDuckDBs(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 3, windowed)
	w.spread(t, "t", "id % 3", 2)
	// These give one answer whatever the order of peers. Each @ stands for the partition and the order.
	byPeers := []string{"rank() OVER (@)", "dense_rank() OVER (@)", "percent_rank() OVER (@)", "cume_dist() OVER (@)", "sum(v) OVER (@)",
		"count(v) FILTER (WHERE id % 2 = 0) OVER (@)", "count(*) OVER (@)", "min(s) OVER (@)", "max(odd + 0) OVER (@)", "sum(v / 4) OVER (@)"}
	byPlace := []string{"row_number() OVER (@)", "ntile(7) OVER (@)", "ntile(500) OVER (@)", "sum(money) OVER (@ ROWS UNBOUNDED PRECEDING)",
		"lag(s) OVER (@)", "lead(odd, 40, v) OVER (@)", "lag([v], 0) OVER (@)", "avg(v) OVER (@ ROWS 7 PRECEDING)",
		"list(id) OVER (@ ROWS BETWEEN 2 PRECEDING AND 3 FOLLOWING)", "nth_value(v, 2) OVER (@ ROWS BETWEEN 5 PRECEDING AND 2 PRECEDING)",
		"count(*) OVER (@ ROWS BETWEEN 1 FOLLOWING AND 4 FOLLOWING)"}
	for seed := range uint64(18) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			random := rand.New(rand.NewPCG(seed, 0))
			pick := func(from ...string) string { return from[random.IntN(len(from))] }
			over := pick("", "PARTITION BY k ") + "ORDER BY " + pick("tied", "s", "odd", "v", "id") + pick("", " DESC") + pick("", " NULLS FIRST")
			functions := byPeers
			if place := int(seed); place <= len(byPlace)+2 {
				if over, functions = over+", mixed", slices.Concat(byPlace, byPeers); place < len(byPlace) {
					functions = []string{byPlace[place], pick(functions...)}
				}
			}
			query := "SELECT id, " + strings.ReplaceAll(strings.Join(functions, ", "), "@", over) + " FROM t"
			verifyInRanges(t, w, seed, []int64{8e4, 1e7}[seed%2], query)
		})
	}
}

// Peers may come in any order, but it must be one order: each row follows exactly one other, which has the number before its own.
func TestWindowsByRangesGivePeersOneOrder(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 3, windowed)
	w.spread(t, "t", "id % 3", 2)
	verifyInRanges(t, w, 1, 1e5, `WITH n AS (SELECT id, row_number() OVER w AS place, lag(id) OVER w AS before, lead(id) OVER w AS next,
		sum(id) OVER (w ROWS UNBOUNDED PRECEDING) AS total FROM t WINDOW w AS (ORDER BY tied))
		SELECT count(*) FROM n a JOIN n b ON a.next = b.id AND b.before = a.id AND b.place = a.place + 1 AND b.total = a.total + b.id`)
}

func TestRangesSendLittleMoreThanOneReducer(t *testing.T) {
	t.Parallel()
	const query = "SELECT max(n || id) FROM (SELECT id, lag(note) OVER (PARTITION BY item % 3 ORDER BY id) AS n FROM orders)"
	w := newShop(t)
	plain, ranged := w.newRun(t, 1, 100), w.newRun(t, 1, 500)
	plain.steady, ranged.steady = true, true
	plain.verify(t, query, false)
	ranged.verify(t, query, false)
	if t.Log(plain.sent, ranged.sent); len(ranged.steps) <= len(plain.steps) || float64(ranged.sent) > 1.2*float64(plain.sent) {
		t.Errorf("%q sent %d bytes, and %q sent %d", ranged.steps, ranged.sent, plain.steps, plain.sent)
	}
}
