package plan_test

import (
	"strings"
	"testing"

	"braid/internal/lab/tier"
)

const spellings = `CREATE TABLE t AS SELECT range AS id, range % 3 AS k, ['b', 'Z', 'ä', 'C', NULL][1 + id % 5] AS one,
	['a', 'A', 'ä', 'Ä', 'a' || chr(776), 'z', 'ß', 'ss', 'SS', 'İ', 'i', 'I', 'ı', 'Σ', 'ς', '', NULL][1 + id % 17] AS s FROM range(200)`

func TestCollatedKeysAreSplit(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newWorld(t, 3, spellings)
	w.spread(t, "t", "id % 3", 2)
	for _, collation := range []string{"NOCASE", "noaccent", "nfc", "nocase.noaccent", "noaccent.nocase", "de", "tr.nocase", "noaccent.sv", "C"} {
		t.Run(collation, func(t *testing.T) {
			t.Parallel()
			// The column one has a single spelling for each group, since DuckDB may give any.
			for _, query := range []string{
				"SELECT count(*), sum(id), min(s), count(DISTINCT s) FROM t GROUP BY s @",
				"SELECT count(*), sum(c * c) FROM (SELECT sum(id) AS c FROM t GROUP BY k, (s || 'x') @ HAVING max(s) <> 'A')",
				"WITH g AS (SELECT min(id) AS id FROM t GROUP BY s @) SELECT s FROM t JOIN g USING (id)",
				"SELECT sum(id) FROM t GROUP BY s @ ORDER BY s @ DESC NULLS FIRST",
				"SELECT one @ AS one, count(one) FROM t WHERE one <> 'c' GROUP BY 1 ORDER BY one",
				"SELECT one @ AS name, sum(id) FROM t GROUP BY name ORDER BY 1 LIMIT 3",
				"SELECT one @, k, sum(id) FROM t GROUP BY ALL ORDER BY ALL",
			} {
				query = strings.ReplaceAll(query, "@", "COLLATE "+collation)
				r := w.newRun(t, 1, 1e6)
				if !r.verify(t, query, strings.Contains(query, "ORDER BY")) {
					t.Errorf("DuckDB gave no answer to %s", query)
				}
				r.checkSplit(t)
			}
		})
	}
}

func TestACollatedKeyKeepsItsCollationWhereItIsRead(t *testing.T) {
	tier.Slow(t)
	agreeOn(t, spellings,
		"SELECT one COLLATE nocase AS n, count(*) FROM t GROUP BY 1 HAVING n = 'z'",
		"SELECT one COLLATE nocase AS n, count(*) FROM t WHERE n = 'z' GROUP BY ALL",
		"SELECT one COLLATE nocase AS n, n = 'z', rank() OVER (ORDER BY n) FROM t GROUP BY 1",
		"SELECT one COLLATE nocase = 'z' FROM t GROUP BY one COLLATE nocase",
		"SELECT c FROM (SELECT s COLLATE nocase AS n, count(*) AS c FROM t GROUP BY 1) WHERE n = 'Z'",
		"SELECT id FROM t WHERE upper(one) IN (SELECT one COLLATE nocase FROM t GROUP BY 1)",
		"SELECT DISTINCT one COLLATE nocase FROM t GROUP BY 1, k",
		"SELECT s COLLATE nocase, count(*) FROM t GROUP BY s",
		"SELECT max(one) AS s FROM t GROUP BY s COLLATE nocase, id ORDER BY s COLLATE nocase LIMIT 5",
		"SELECT count(*) FROM t GROUP BY ROLLUP (s COLLATE nocase, k)",
		"SELECT id, (SELECT count(*) AS c FROM t WHERE k = o.id GROUP BY s COLLATE nocase ORDER BY c DESC LIMIT 1) FROM t o",
		"SELECT id, c FROM t o, LATERAL (SELECT count(*) AS c FROM t WHERE k = o.id GROUP BY s COLLATE nocase)")
}

func TestACollatedKeyIsSentOnceFromEachSite(t *testing.T) {
	t.Parallel()
	newShop(t).sendsAtMost(t, "SELECT sum(price) FROM orders GROUP BY if(id % 2 = 0, note[1], upper(note[1])) COLLATE nocase", 4000)
}
