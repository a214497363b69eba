package plan_test

import "testing"

// A rewrite that avoids one of DuckDB's bugs must leave the rest of the query its meaning.
func TestRewritesKeepAQuerysMeaning(t *testing.T) {
	t.Parallel()
	w := newWorld(t, 2, `CREATE TABLE orders AS FROM (VALUES (1, 5), (NULL, NULL)) v(shop, amount);
		CREATE TABLE e AS SELECT *, TIMESTAMP '2024-03-01' AS closed
			FROM (VALUES (1, 'apple', '2024-01-05 10:00:00'), (2, 'Quince', '2024-01-05 10:00:00 PM')) v(k, fruit, opened)`)
	w.spread(t, "orders", "rowid % 2", 1)
	w.spread(t, "e", "rowid % 2", 1)
	const times = " FROM (SELECT TIMESTAMPTZ '2024-04-26 12:00:00' AS t, closed::TIMESTAMPTZ + INTERVAL 63 DAY AS u, NULL AS ended, closed::TIME AS c, 'hour' AS unit FROM e WHERE k = 1)"
	for name, c := range map[string]bugCase{
		"whole row":                     {"", "SELECT count(orders.*), json_group_array(orders) AS orders FROM e JOIN orders ON k = shop", `1|[{"shop":1,"amount":5}]`},
		"whole row after an outer join": {"", "SELECT count(orders.*), min(to_json(orders)::VARCHAR) FILTER (k = 1) AS orders FROM e FULL JOIN orders ON k = shop", `2|{"shop":1,"amount":5}`},
		"whole row beside stars":        {"", "SELECT *, o.*, count(o.*) OVER (), o.to_json() FROM (VALUES (1)) s(shop) JOIN orders o USING (shop)", `1|5|1|5|1|{"shop":1,"amount":5}`},
		"unpivot":                       {"", "UNPIVOT (SELECT opened, closed FROM e WHERE k = 1) ON opened::TIMESTAMP, closed::TIMESTAMP", "closed|2024-03-01 00:00:00;opened|2024-01-05 10:00:00"},
		"unpivot of COLUMNS":            {"", "UNPIVOT (SELECT opened, closed FROM e WHERE k = 1) ON COLUMNS(*)::TIMESTAMP", "closed|2024-03-01 00:00:00;opened|2024-01-05 10:00:00"},
		"unpivot of PM":                 {"", "UNPIVOT (SELECT k, opened FROM e) ON TRY_CAST(opened AS TIMESTAMP)", "1|opened|2024-01-05 10:00:00"},
		"alike sums": {"Europe/Berlin", `SELECT (since + span)::DATE FROM (SELECT closed::TIMESTAMPTZ AS since, INTERVAL '1 month -1 second' AS span FROM e WHERE k = 1)
			UNION ALL SELECT since + span FROM (SELECT closed::DATE AS since, k AS span FROM e)`, "2024-03-02;2024-03-03;2024-03-31"},
		"alike differences": {"Europe/Berlin", `WITH t AS (SELECT closed::TIMESTAMPTZ AS v FROM e WHERE k = 1)
			SELECT a.v - b.v, day(a.v - d.v) FROM t a, t b, (SELECT to_days(k) AS v FROM e WHERE k = 1) d`, "00:00:00|29"},
		"days to an untyped column":  {"Africa/Cairo", "SELECT date_diff('day', t, u), date_diff('week', t, u), date_diff('day', t, ended)" + times, "7|1|"},
		"days between instants":      {"Africa/Cairo", "SELECT date_diff('day', t, u), date_diff('week', t, u)" + times, "7|1"},
		"hours between times of day": {"Africa/Cairo", "SELECT date_diff('day', t, u), date_diff(unit, c, TIME '03:00:00')" + times, "7|3"},
		"collated least":             {"", "SELECT least(fruit COLLATE nocase, 'Pear'), greatest('pear', fruit COLLATE nocase, NULL), least(k, 1) FROM e", "Pear|Quince|1;apple|pear|1"},
	} {
		t.Run(name, func(t *testing.T) {
			c.mustBeRight(t, w, c.sql, 1e6)
			c.mustBeRight(t, w, unsplit(c.sql), 1)
		})
	}
}
