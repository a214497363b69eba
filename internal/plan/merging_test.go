package plan_test

import (
	"strings"
	"testing"

	"braid/internal/lab/tier"
)

// sendsAtMost checks a query's answer, that it is split, and its bytes on the links.
func (w *world) sendsAtMost(t *testing.T, query string, bytes int) {
	t.Helper()
	r := w.newRun(t, 1, 1e4)
	r.steady = true
	if !r.verify(t, query, false) {
		t.Errorf("DuckDB gave no answer to %s", query)
	}
	if r.checkSplit(t); int(r.sent) > bytes {
		t.Errorf("%s sent %d bytes, want at most %d", query, r.sent, bytes)
	}
}

func TestMergedAggregatesSendOneRowForEachKey(t *testing.T) {
	tier.Slow(t)
	t.Parallel()
	w := newShop(t)
	for _, call := range []string{
		"arg_max(note, id, 3)", "min_by(id, note, 2)", "max(note, 2)", "fsum(price / 7)", "favg(price / 7)",
		"avg(to_seconds(price))", "avg(make_timestamp(price * id))",
	} {
		w.sendsAtMost(t, "SELECT item % 4, "+call+" FROM orders GROUP BY ALL", 8000)
	}
	// A digest depends on the order of its values, so only its first digits are compared.
	w.sendsAtMost(t, "SELECT round(approx_quantile(hash(id) / 2 ** 64, 0.9), 1) FROM orders", 25000)
	w.sendsAtMost(t, "SELECT list_transform(approx_quantile(hash(id) / 2 ** 64, [0.5, 0.9]), lambda q: round(q, 1)) FROM orders", 25000)
	w.sendsAtMost(t, "SELECT round(approx_quantile((hash(id) / 2 ** 64)::DECIMAL(18, 15), 0.9), 1) FROM orders", 25000)
	w.sendsAtMost(t, "SELECT year(approx_quantile(make_timestamp((hash(id) % 1e14::BIGINT)::BIGINT), 0.5)) FROM orders", 25000)
}

func TestMergedAggregatesEqualDuckDB(t *testing.T) {
	tier.Slow(t)
	var queries []string
	for _, calls := range []string{
		"max(n, 3), min(n, 1 + 1), max(s, 500), min(f, 500)::VARCHAR, max(f, 2), min(d, 2) FILTER (id % 3 = 0), max(n % 3, 9)",
		"arg_max(s, n, 3), arg_min(n, id, 500), max_by([s], n, 2) FILTER (id > 40), argmin({a: s}, id, 2), arg_max(-(0e0 * id), id, 2)::VARCHAR",
		"arg_max(n % 3, n % 3, 7), arg_min(to_hours(n), n, 2)::VARCHAR, max([n], 2), max(n::HUGEINT << 90, 2)",
		"approx_quantile(n, 0.3), approx_quantile(id, 1) FILTER (id > 40), approx_quantile(n::FLOAT, 0.5), approx_quantile(n::UTINYINT, 0), approx_quantile(f, 0.5)",
		"approx_quantile(n, [0, 0.3, 1]), approx_quantile(n::TINYINT, [0.5]), approx_quantile(n::FLOAT, [0.2, 0.5]), approx_quantile(n::UBIGINT, 1 - 0.5)",
		"approx_quantile(n::DECIMAL(4, 1), 0.3), approx_quantile(n::DECIMAL(30, 3), [0.3, 0.9]), approx_quantile(d, 0.5), approx_quantile(d::TIMESTAMPTZ, [0.5])::VARCHAR",
		"approx_quantile(d + to_seconds(id), 0.4), approx_quantile(TIME '01:00' + to_seconds(n), [0.1, 0.5])",
		"max(DISTINCT n % 5, 3), count(*)",
		"fsum(n), kahan_sum(n / 7) FILTER (id > 40), favg(n), sumkahan(DISTINCT n % 5), fsum(f), favg(f), fsum(f) FILTER (id < 3)",
		"avg(to_days(n) + to_months(id::INT) + to_seconds(id))::VARCHAR, avg(d), mean(d + to_seconds(id)), avg(d::TIMESTAMPTZ), avg(TIME '01:00' + to_seconds(n))",
	} {
		for _, rows := range []string{"t", "t WHERE id < 0", "t GROUP BY k", "t GROUP BY ROLLUP (k, id % 2)", "t JOIN (SELECT k FROM t) USING (k) GROUP BY k"} {
			queries = append(queries, "SELECT "+calls+" FROM "+rows)
		}
	}
	agreeOn(t, `CREATE TABLE t AS SELECT range AS id, range % 7 AS k, if(k > 0 AND id % 5 > 0, id * 37 % 101, NULL)::INT AS n,
		if(id % 4 > 0, md5(id::VARCHAR), NULL) AS s, (['inf', '-0.0', 'nan', '-inf', '1', '2', '3', '4', '5'])[id]::DOUBLE AS f,
		DATE '2027-01-04' + n AS d FROM range(100)`, queries...)
}

func TestABadCountOfBestRowsFails(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, "CREATE TABLE t AS SELECT range AS id FROM range(9)")
	w.spread(t, "t", "id % 2", 1)
	for call := range strings.SplitSeq("max(id, 0); min(id, NULL); arg_max(id, id, -1); arg_min(id, id, 1000000)", "; ") {
		if w.newRun(t, 1, 1).verify(t, "SELECT "+call+" FROM t", false) {
			t.Errorf("DuckDB answers %s", call)
		}
	}
}

func TestAWideKeyIsSentOnceBesideAnAggregateThatNeedsRows(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 3, `CREATE TABLE t AS SELECT i AS id, nullif(md5((i % 2500)::VARCHAR), md5('7')) AS k, nullif(i % 11, 3) AS a, nullif(i % 7, 2) AS b FROM range(3000) r(i);`)
	w.spread(t, "t", "id % 3", 2)
	sent := func(calls string) int64 {
		r := w.newRun(t, 1, 1e4)
		if r.steady = true; !r.verify(t, "SELECT k, "+calls+" FROM t GROUP BY k", false) {
			t.Errorf("DuckDB gave no answer to %s", calls)
		}
		return r.sent
	}
	for _, alone := range []string{"count(DISTINCT a)", "list(a ORDER BY a)", "sum(DISTINCT a) FILTER (b > 3)", "median(a)"} {
		beside := alone + ", count(*), count(b), max(a) FILTER (b = 1)"
		if one, both := sent(alone), sent(beside); 2*both > 3*one {
			t.Errorf("%s sent %d bytes, and the first alone %d", beside, both, one)
		}
	}
}
