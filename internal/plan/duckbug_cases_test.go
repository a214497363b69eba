package plan_test

// Trips take 20 to 79 hours, and only those from id 30 on were delivered. Ticks come every 10 minutes through the night on which Berlin's clocks go back.
const bugTables = `
CREATE TABLE scans AS SELECT i % 40 AS depot, i * 37 % 200000 AS ts, CASE WHEN i % 4 > 0 THEN (i % 30)::INT END AS kg FROM range(4000) r(i);
CREATE TABLE outages AS SELECT CASE WHEN i % 10 > 0 THEN i % 40 END AS place, i * 100 AS began, began + 250 AS ended, (i % 25)::INT AS least_kg FROM range(2000) r(i);
CREATE TABLE trips AS SELECT i AS id, i % 2 AS lane, 'Dock-A' AS dock, {'city': i % 2, 'gate': 2 - i % 3} AS stop, -18.0::DOUBLE - i % 5 AS celsius,
	TIMESTAMP '2024-03-01' AS began, began + to_hours(20 + i) AS ended, CASE WHEN i >= 30 THEN i END AS delivered,
	'2024-05-01 12:00' || if(i % 4 < 2, '+0900', '') AS said FROM range(60) r(i);
CREATE TABLE ticks AS SELECT i AS id, DATE '2024-03-01' + (i % 9)::INT AS day, TIMESTAMPTZ '2024-10-26 22:00:00+00' + to_minutes(i * 10) AS ts FROM range(36) r(i);
CREATE TABLE shifts AS SELECT unnest([TIMESTAMP '2024-10-27 08:00:00', NULL]) AS began;
`

const (
	weights       = "SELECT count(*), count(kg), sum(kg) FROM scans "
	inOutage      = "ts BETWEEN began AND ended AND (place = depot OR place IS NULL)"
	heavyInOutage = "kg >= least_kg AND " + inOutage
	openThenDone  = "(FROM trips WHERE id < 30 UNION ALL FROM trips WHERE id >= 30)"
)

// bugCases has cases for each of duckbug.Known. Plain DuckDB must get the first of them wrong.
var bugCases = map[string][]bugCase{
	"first-row-by-aggregate": {
		{sql: "SELECT lane, id FROM " + openThenDone + " QUALIFY row_number() OVER (PARTITION BY lane ORDER BY delivered) = 1", want: "0|30;1|31"},
	},
	"outer-join-as-anti-join": {{sql: weights + "LEFT JOIN outages ON " + heavyInOutage + " WHERE began IS NULL", want: "3400|2400|32948"}},
	"bounds-of-date-part": {
		{sql: "SELECT count(*) FROM trips WHERE date_part('year', if(id < 9, '2024-01-01'::TIMESTAMP_NS, '2025-01-01'::TIMESTAMP_NS)) = 2024", want: "9"},
	},
	"semi-join-on-ranges": {
		{sql: weights + "SEMI JOIN outages ON " + inOutage, want: "1189|892|13117"},
		{sql: weights + "ANTI JOIN outages ON " + heavyInOutage, want: "3400|2400|32948"},
		{sql: weights + "WHERE EXISTS (FROM outages WHERE " + heavyInOutage + ")", want: "600|600|10972"},
		{sql: weights + "WHERE kg >= ANY (SELECT least_kg FROM outages WHERE " + inOutage + ")", want: "600|600|10972"},
	},
	"semi-join-on-intervals": {
		{sql: "SELECT count(*) FROM trips SEMI JOIN (VALUES (70), (71)) v(most) ON ended - began > to_hours(most)", want: "9"},
		{sql: "SELECT count(*) FROM trips WHERE NOT EXISTS (FROM ticks t WHERE t.id < 2 AND ended - began > to_hours(70 + t.id))", want: "51"},
	},
	"bounds-of-variant-field": nil, // it takes a file, which TestAFilterOnAVariantsFieldKeepsItsRows in package kernel has
	"repeated-group-key": {
		{sql: "SELECT dock, lane, count(*) FROM trips t GROUP BY GROUPING SETS ((t.dock, lane), (dock))", want: "Dock-A|0|30;Dock-A|1|30;Dock-A||60"},
		{sql: "SELECT lower(dock) AS d, lane, grouping(d) FROM trips GROUP BY GROUPING SETS ((lower(dock), lane), (d))", want: "dock-a|0|0;dock-a|1|0;dock-a||0"},
		{sql: "SELECT id % 2 AS x, count(*) FROM trips GROUP BY GROUPING SETS ((1), (x))", want: "0|30;0|30;1|30;1|30"},
		{sql: "SELECT id::INT % 2 AS x, x + 100 FROM trips GROUP BY 1, x", want: "0|100;1|101"},
		{sql: "SELECT a.id, b.id FROM trips a JOIN ticks b ON a.id = b.id + 59 GROUP BY GROUPING SETS ((a.id), (b.id))", want: "59|;|0"},
	},
	"lambda-parameter-as-alias": {
		{sql: "SELECT lane AS x, list_apply([100], lambda x: x + lane) FROM trips GROUP BY x", want: "0|[100];1|[101]"},
		{sql: "SELECT lane AS x, list_apply([1], lambda x: x + lane), count(*) FROM trips GROUP BY GROUPING SETS ((x), (dock))", want: "0|[1]|30;1|[2]|30;|[NULL]|60"},
	},
	"distinct-unnested-struct": {
		{sql: "SELECT DISTINCT unnest(stop) FROM trips", want: "0|0;0|1;0|2;1|0;1|1;1|2"},
		{sql: "SELECT DISTINCT unnest([stop], recursive := true), dock FROM trips ORDER BY 2 DESC, 1 LIMIT 3", want: "0|1|Dock-A;0|2|Dock-A;1|2|Dock-A"},
		{sql: "SELECT DISTINCT unnest([lane, 5]) FROM trips", want: "0;1;5"},
	},
	"position-after-unnest": {{sql: "SELECT unnest(stop), id FROM trips ORDER BY #2, 3 LIMIT 1", want: "0|0|2"}},
	"count-of-null-rows": {
		{sql: "SELECT count(s.*) FROM trips t FULL JOIN (FROM shifts) s ON t.began = s.began", want: "2"},
		{sql: "SELECT count(shifts.*), count(t.*), count(shifts.*) + 1 FROM trips t FULL JOIN shifts USING (began)", want: "2|60|3"},
		{sql: "SELECT s.*, count(s.*) FROM trips t FULL JOIN shifts s ON t.began = s.began GROUP BY ALL", want: "2024-10-27 08:00:00|1;|1"},
	},
	"subquery-cast-in-utc": {
		{"Asia/Tokyo", "SELECT id FROM ticks WHERE ts IN (SELECT began FROM shifts)", "6"},
		{"Asia/Tokyo", "SELECT id FROM ticks WHERE (6, ts) IN (SELECT DISTINCT 6, began AS b FROM shifts) AND id IN (SELECT id FROM trips)", "6"},
		{"Asia/Tokyo", "SELECT count(*) FROM ticks WHERE ts < ANY (FROM shifts)", "6"},
		{"Asia/Tokyo", "SELECT count(*) FROM shifts WHERE began < ANY (SELECT ts FROM ticks)", "1"},
	},
	"arg-min-nulls-last": {
		{sql: "SELECT arg_min_nulls_last(id, delivered), arg_max_nulls_last(id, -delivered) FROM " + openThenDone, want: "30|30"},
		{sql: "SELECT arg_min_nulls_last(dock, delivered), arg_max_nulls_last(delivered, id) FROM trips WHERE id < 30", want: "Dock-A|"},
	},
	"least-of-intervals": {
		{sql: "SELECT sum(epoch(least(ended - began, INTERVAL 48 HOUR))) / 3600, sum(epoch(greatest(ended - began, '36 hours', NULL))) / 3600 FROM trips", want: "2474.0|3106.0"},
		{sql: "SELECT least(t.ended - began, INTERVAL 48 HOUR), least(min(id), 7) FROM trips t WHERE id = 5 GROUP BY least(ended - began, INTERVAL 48 HOUR)", want: "1 day 01:00:00|5"},
		{sql: "SELECT greatest('12:00:00+05'::TIMETZ, '10:00:00+00'::TIMETZ) FROM trips WHERE id = 0", want: "10:00:00+00"},
		{sql: "SELECT count(*) FROM (SELECT min(if(ts = 0, INTERVAL 1 DAY, INTERVAL 48 HOUR)) OVER (ORDER BY ts) AS m FROM scans) WHERE m = INTERVAL 1 DAY", want: "4000"},
	},
	"date-trunc-as-range": {
		{"", "SELECT count(*) FROM ticks WHERE date_trunc('hour', day) = TIMESTAMP '2024-03-02'", "4"},
		{"Europe/Berlin", "SELECT count(*) FROM (SELECT date_trunc('hour', ts) AS h FROM ticks) WHERE h = TIMESTAMPTZ '2024-10-27 02:00:00+01'", "12"},
	},
	"date-diff-skipped-midnight": {
		{"Africa/Cairo", "SELECT date_diff('day', TIMESTAMPTZ '2024-04-26 12:00:00', ts) FROM ticks WHERE id = 35", "184"},
		{"America/Asuncion", "SELECT date_diff('month', '2023-10-01 12:00:00-03', ts), date_diff(if(id > 0, 'quarter', 'hour'), '2023-10-01 12:00:00-03', ts) FROM ticks WHERE id = 35", "12|4"},
	},
	"strptime-keeps-offset": {
		{"", "SELECT hour(strptime(said, ['%Y-%m-%d %H:%M%z', '%Y-%m-%d %H:%M'])), count(*) FROM trips GROUP BY 1", "12|30;3|30"},
		{"Europe/Berlin", "SELECT hour(said.try_strptime(['%Y-%m-%d %H:%M', '%Y-%m-%d %H:%M%z'])), count(*) FROM trips GROUP BY 1", "12|30;5|30"},
	},
	"approx-quantile-above-maximum": {
		{sql: "SELECT approx_quantile(celsius, 0.999), approx_quantile(celsius::INT, [0, 0.999]) FROM trips", want: "-18.0|[-22, -18]"},
		{sql: "SELECT DISTINCT approx_quantile(celsius, 0.999) FILTER (celsius < -18) OVER (PARTITION BY lane) FROM trips", want: "-19.0"},
		{sql: "SELECT approx_quantile(if(id = 1, 'nan', celsius), 0.999), approx_quantile(began, 0.5) FROM trips", want: "-18.0|2024-03-01 00:00:00"},
		{sql: "SELECT approx_quantile(celsius, 0.5), approx_quantile(celsius, [0.5]) FROM trips WHERE id < 0", want: "|"},
	},
	"suffix-ignores-collation": {
		{sql: "SELECT DISTINCT ends_with(dock COLLATE nocase, '-a'), prefix(dock COLLATE nocase, 'do'), suffix(dock, '-a'), suffix(dock, '') FROM trips", want: "true|true|false|true"},
	},
	"empty-group-as-anchor": {
		{sql: "SELECT DISTINCT regexp_matches(dock, '(?:)-A'), regexp_matches(dock, 'Do(?:)'), regexp_matches(dock, '(?:)-A', 'l') FROM trips", want: "true|true|false"},
	},
}
