package plan_test

import (
	"fmt"
	"testing"

	"braid/internal/base/piece"
	"braid/internal/kernel"
	"braid/internal/lab/tier"
)

// ask sends pieces along a chain of relays to a site that holds the rivals, and gives the pruned piece that arrives.
func (r *run) ask(stage *piece.Stage, chain, rivals []string) []string {
	if len(chain) == 0 {
		return nil
	}
	do := func(op kernel.Op, inputs ...string) string {
		return r.do(kernel.Task{Op: op, Stage: stage, Inputs: inputs, Verdicts: 1, Dense: true}).Outputs[0].Path
	}
	outline := do(kernel.Outline, chain[len(chain)-1])
	for i := len(chain) - 2; i >= 0; i-- {
		outline = do(kernel.Outline, chain[i], outline)
	}
	verdict := do(kernel.Judge, append([]string{outline}, rivals...)...)
	held := append(r.ask(stage, chain[1:], []string{outline, verdict}), chain[0])
	pruned := do(kernel.Rebuild, do(kernel.Deliver, append([]string{outline, verdict}, held...)...), outline, verdict)
	if len(chain) == 1 && sizeOf(pruned) < sizeOf(chain[0]) {
		r.pruned++
	}
	return []string{pruned}
}

// The kernel's tests fold rows as they are. Here the planner chooses the states, and what the reducer does with them.
func TestPrunedPiecesEqualDuckDB(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 4, `CREATE TABLE t AS SELECT range AS id, range // 8 AS k, (hash(hash(range)) >> 1)::BIGINT AS h, md5(range::VARCHAR) AS s,
		nullif(hash(hash(range), 5) % 8, 7)::INT AS n FROM range(24000)`)
	w.spread(t, "t", "hash(hash(id), 9) % 4", 2)
	for i, query := range []string{
		"SELECT k, max(s) FILTER (n > 4), arg_max(n, h), arg_min(s, if(n < 3, h, NULL)), arg_min([s, NULL], h), avg(h) FROM t GROUP BY k",
		"SELECT k, arg_max(n, n::VARCHAR::ENUM ('6', '5', '4', '0', '1', '2', '3')), min(s::UUID), max(repeat('x', 1500) || s) FROM t GROUP BY k",
		"SELECT k % 7, k, max(s), min(h), count(*) FROM t GROUP BY ROLLUP (k % 7, k)",
		"SELECT k, min(m), count(m) FROM (SELECT k, n > 3, max(s) AS m FROM t GROUP BY ALL) GROUP BY k",
		"SELECT k, min(h) FROM t GROUP BY k HAVING max(s) < 'c'",
		"SELECT id FROM t a WHERE s = (SELECT max(s) FROM t c WHERE c.k = a.k)",
	} {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			t.Parallel()
			r := w.newRun(t, 1, 1e4)
			if r.asks = true; !r.verify(t, query, false) || r.pruned == 0 {
				t.Errorf("%d pieces were pruned, or DuckDB gave no answer to %s", r.pruned, query)
			}
		})
	}
}
