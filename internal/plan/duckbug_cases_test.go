package plan_test

// Trips take 20 to 79 hours, and only those from id 30 on were delivered. Ticks come every 10 minutes through the night on which Berlin's clocks go back.
const bugTables = `
CREATE TABLE scans AS SELECT i % 40 AS depot, i * 37 % 200000 AS ts, CASE WHEN i % 4 > 0 THEN (i % 30)::INT END AS kg FROM range(4000) r(i);
CREATE TABLE outages AS SELECT CASE WHEN i % 10 > 0 THEN i % 40 END AS place, i * 100 AS began, began + 250 AS ended, (i % 25)::INT AS least_kg FROM range(2000) r(i);
CREATE TABLE trips AS SELECT i AS id, i % 2 AS lane, 'Dock-A' AS dock, {'city': i % 2, 'gate': 2 - i % 3} AS stop, -18.0::DOUBLE - i % 5 AS celsius,
	TIMESTAMP '2024-03-01' AS began, began + to_hours(20 + i) AS ended, CASE WHEN i >= 30 THEN i END AS delivered,
	'2024-05-01 12:00' || if(i % 4 < 2, '+0900', '') AS said FROM range(60) r(i);
CREATE TABLE ticks AS SELECT i AS id, DATE '2024-03-01' + (i % 9)::INT AS day, TIMESTAMPTZ '2024-10-26 22:00:00+00' + to_minutes(i * 10) AS ts FROM range(36) r(i);
CREATE TABLE late AS SELECT TIMESTAMPTZ '2024-10-27 23:10:00+01' + to_minutes(i) AS ts,
	[TIMESTAMP '2023-12-30 23:30:00', '2023-12-31 06:00:00', '2023-12-31 23:30:00'][i % 3 + 1] AS paid FROM range(6) r(i);
CREATE TABLE shifts AS SELECT unnest([TIMESTAMP '2024-10-27 08:00:00', NULL]) AS began;
`

const (
	weights       = "SELECT count(*), count(kg), sum(kg) FROM scans "
	inOutage      = "ts BETWEEN began AND ended AND (place = depot OR place IS NULL)"
	heavyInOutage = "kg >= least_kg AND " + inOutage
	openThenDone  = "(FROM trips WHERE id < 30 UNION ALL FROM trips WHERE id >= 30)"
)

// threeTimes is an expression whose bounds DuckDB knows, whatever it knows of a file's. Only the trip with id 1 has the middle time.
func threeTimes(least, middle, greatest string) string {
	return "(CASE WHEN id = 0 THEN TIMESTAMP '" + least + "' WHEN id = 1 THEN TIMESTAMP '" + middle + "' ELSE TIMESTAMP '" + greatest + "' END)"
}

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
		{sql: "SELECT DISTINCT l::VARCHAR FROM (SELECT *, [depot * -0.0::DOUBLE] AS l FROM scans) SEMI JOIN outages ON " + inOutage, want: "[-0.0]"},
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
		{sql: "SELECT lane + 1 AS x, lane + 1 AS y FROM trips GROUP BY GROUPING SETS ((1), (2))", want: "1|;2|;|1;|2"},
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
		{sql: "SELECT count(s.*) OVER () FROM trips t LEFT JOIN shifts s ON t.began = s.began GROUP BY s.began", want: "0"},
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
		{"Asia/Tokyo", "SELECT date_diff('day', '2024-10-26 23:59:59.9999999'::TIMESTAMPTZ_NS, ts::TIMESTAMPTZ_NS) FROM ticks WHERE id = 0", "1"},
		{"Africa/Cairo", "SELECT date_diff('day', TIMESTAMPTZ '2024-04-26 12:00:00', TIMESTAMPTZ '2024-04-29 12:00:00'), least(INTERVAL 48 HOUR, INTERVAL 1 DAY)", "3|1 day"},
		{"America/Asuncion", "SELECT date_diff('month', '2023-10-01 12:00:00-03', ts), date_diff(if(id > 0, 'quarter', 'hour'), '2023-10-01 12:00:00-03', ts) FROM ticks WHERE id = 35", "12|4"},
	},
	"strptime-keeps-offset": {
		{"", "SELECT hour(strptime(said, ['%Y-%m-%d %H:%M%z', '%Y-%m-%d %H:%M'])), count(*) FROM trips GROUP BY 1", "12|30;3|30"},
		{"Asia/Tokyo", "SELECT DISTINCT strptime('000000001 ' || said, ['%n %Y-%m-%d %H:%M%z', '%n %Y-%m-%d %H:%M'])::VARCHAR FROM trips", "2024-05-01 12:00:00.000000001+09"},
		{"Europe/Berlin", "SELECT hour(said.try_strptime(['%Y-%m-%d %H:%M', '%Y-%m-%d %H:%M%z'])), count(*) FROM trips GROUP BY 1", "12|30;5|30"},
	},
	"approx-quantile-above-maximum": {
		{sql: "SELECT approx_quantile(celsius, 0.999), approx_quantile(celsius::INT, [0, 0.999]) FROM trips", want: "-18.0|[-22, -18]"},
		{sql: "SELECT DISTINCT approx_quantile(celsius, 0.999) FILTER (celsius < -18) OVER (PARTITION BY lane) FROM trips", want: "-19.0"},
		{sql: "SELECT approx_quantile(if(id = 1, 'nan', celsius), 0.999), approx_quantile(began, 0.5) FROM trips", want: "-18.0|2024-03-01 00:00:00"},
		{sql: `SELECT "0_approx_quantile(celsius, 0.999)" FROM (PIVOT trips ON lane IN (0, 7) USING approx_quantile(celsius, 0.999), min(id) GROUP BY dock)`, want: "-18.0"},
		{sql: "FROM (PIVOT trips ON lane IN (0, 7) USING approx_quantile(celsius, [0, 0.999]) GROUP BY dock)", want: "Dock-A|[-22.0, -18.0]|"},
		{sql: "SELECT approx_quantile(celsius, 0.5), approx_quantile(celsius, [0.5]) FROM trips WHERE id < 0", want: "|"},
	},
	"suffix-ignores-collation": {
		{sql: "SELECT DISTINCT ends_with(dock COLLATE nocase, '-a'), prefix(dock COLLATE nocase, 'do'), suffix(dock, '-a'), suffix(dock, '') FROM trips", want: "true|true|false|true"},
	},
	"empty-group-as-anchor": {
		{sql: "SELECT DISTINCT regexp_matches(dock, '(?:)-A'), regexp_matches(dock, 'Do(?:)'), regexp_matches(dock, '(?:)-A', 'l') FROM trips", want: "true|true|false"},
	},
	"local-date-as-range": {
		{"Europe/Berlin", "SELECT count(*) FROM late WHERE TRY_CAST(ts AS DATE) = '2024-10-27'", "6"},
		{"Europe/Berlin", "SELECT date(ts) AS d, count(*) FROM late GROUP BY date(ts) HAVING d <= '2024-10-27'", "2024-10-27|6"},
	},
	"bounds-of-time-of-day": {
		{sql: "SELECT count(*) FROM trips WHERE ended::TIMETZ::TIME > '22:30:00'", want: "3"},
		{sql: "SELECT count(*) FROM trips WHERE " + threeTimes("2024-03-01 01:00", "2024-03-01 23:00", "2024-03-02 02:00") + "::TIMETZ::TIME > '22:30:00'", want: "1"},
		{sql: "SELECT count(*) FROM trips WHERE ended::TIMESTAMP_NS::TIME_NS > '22:30:00' AND ended::TIME WITH TIME ZONE = '23:00:00+00'", want: "3"},
	},
	"cast-drops-pm": {
		{sql: "SELECT TRY_CAST('2024-03-01 ' || ['03:00:00 PM', '12:05:00 am', '03:00:00 AM', '15:00:00'][id + 1] AS TIMESTAMP), began::TIME FROM trips WHERE id < 4",
			want: "2024-03-01 03:00:00|00:00:00;2024-03-01 15:00:00|00:00:00;|00:00:00;|00:00:00"},
		{sql: "SELECT count(*) FROM trips WHERE ended < '2024-03-01 11:00:00 PM'", want: mustRefuse + "3"},
		{sql: "SELECT hour(TIMESTAMP '2024-03-01 11:00:00 PM')", want: mustRefuse + "23"},
		{sql: "SELECT count(*) FROM trips WHERE ended < strptime('2024-03-01 11:00:00 PM', '%Y-%m-%d %I:%M:%S %p')", want: "3"},
	},
	"bounds-of-date-sub": {
		{sql: "SELECT count(*) FROM late WHERE date_sub('month', paid, TIMESTAMP '2024-02-29 23:00:00') > 1", want: "2"},
		{sql: "SELECT count(*) FROM trips WHERE date_sub('month', " + threeTimes("2023-12-30 23:30", "2023-12-31 06:00", "2023-12-31 23:30") + ", TIMESTAMP '2024-02-29 23:00') > 1", want: "1"},
	},
	"negative-interval-backwards": {
		{"", "SELECT began::TIMESTAMPTZ + (INTERVAL 1 MONTH - INTERVAL 1 SECOND), id - lane FROM trips WHERE id = 0", "2024-03-31 23:59:59+00|0"},
		{"", "SELECT t - INTERVAL '1 month 1 hour', i + t + i, date_add(t, i) FROM (SELECT began::TIMESTAMPTZ AS t, INTERVAL '1 month -0.5 seconds' AS i FROM trips LIMIT 1)",
			"2024-01-31 23:00:00+00|2024-04-30 23:59:59+00|2024-03-31 23:59:59.5+00"},
		{"", "SELECT day(INTERVAL '1 month -1 hour' + TIMESTAMPTZ '2024-03-01'), TIMESTAMPTZ '2024-03-01' AS t, day(t - INTERVAL '1 month 1 hour')", "31|2024-03-01 00:00:00+00|31"},
		{"Europe/Berlin", "SELECT hour(l.ts - INTERVAL '1 day 22 hours') FROM late l GROUP BY hour(ts - INTERVAL '1 day 22 hours')", "1"},
	},
	"best-n-of-intervals":         {{sql: "SELECT min(if(id = 0, INTERVAL 1 DAY, INTERVAL 48 HOUR), 2), max(id, 1) FROM trips", want: "[1 day, '48:00:00']|[59]"}},
	"quantile-ignores-descending": {{sql: "SELECT quantile(id, 0.25 ORDER BY id DESC) FROM trips", want: "45"}},
	"rank-in-own-order": {
		{sql: "SELECT rank(ORDER BY lane) OVER (ORDER BY lane ROWS BETWEEN 3 PRECEDING AND 2 PRECEDING) FROM trips WHERE id < 6", want: "1;1;1;2;3;3"},
	},
	"ilike-over-ascii": {
		{sql: "SELECT count(*) FROM trips WHERE if(id < 9, 'izmir', 'bursa') ILIKE 'İz%'", want: "9"},
		{sql: "SELECT count(*) FROM trips WHERE dock NOT ILIKE 'doc\u212a' || '%'", want: "0"},
		{sql: "SELECT if(id < 9, 'İZMİR', 'Bursa') ILIKE 'İz%', count(*) FROM trips GROUP BY if(id < 9, 'İZMİR', 'Bursa') ILIKE 'İz%'", want: "false|51;true|9"},
	},
	"merge-patch-keeps-nulls": {
		{sql: `SELECT json_merge_patch(id::JSON, '{"gone": null, "b": 1}') FROM trips WHERE id = 3`, want: `{"b":1}`},
		{sql: `SELECT json_merge_patch(json_object('a', id), '{"a": {"gone": null, "b": 1}}') FROM trips WHERE id = 3`, want: `{"a":{"b":1}}`},
		{sql: `SELECT json_merge_patch('3', '{"gone": null}', '{"b": [null]}'), json_merge_patch('{"a": 1}', '2')`, want: `{"b":[null]}|2`},
	},
	"fields-of-missing-item": {
		{sql: "SELECT count(list_select([{a: id}], [2])[1].a), count(list_select([{a: id}], [1])[1].a) FROM trips", want: "0|60"},
		{sql: "SELECT list_select(list(stop ORDER BY id), [2, 99])::VARCHAR FROM trips", want: "[{'city': 1, 'gate': 1}, NULL]"},
	},
	"running-list-of-arrays": {
		{sql: "SELECT len(list_distinct(list([id, 7]::INT[2]) OVER (ROWS UNBOUNDED PRECEDING))) FROM trips WHERE id < 2", want: mustRefuse + "1;2"},
		{sql: "SELECT len(list_distinct(list([id, 7]::INT[2]) OVER (ORDER BY id ROWS UNBOUNDED PRECEDING))) FROM trips WHERE id < 2", want: "1;2"},
		{sql: "SELECT len(list_distinct(list([id, 7]) OVER (ROWS UNBOUNDED PRECEDING))) FROM trips WHERE id < 2", want: "1;2"},
	},
	"sort-after-unnest": {
		{sql: "SELECT unnest({'a': dock, 'b': dock}), said FROM trips ORDER BY said COLLATE nocase LIMIT 1", want: mustRefuse + "Dock-A|Dock-A|2024-05-01 12:00"},
		{sql: "SELECT unnest(stop), -id FROM trips UNION ALL SELECT 0, 0, 0 ORDER BY -id LIMIT 1", want: mustRefuse + "1|0|-59"},
		{sql: "SELECT unnest([dock]), said FROM trips ORDER BY said COLLATE nocase LIMIT 1", want: "Dock-A|2024-05-01 12:00"},
		{sql: "FROM (SELECT unnest({'a': dock, 'b': dock}), said FROM trips) ORDER BY said COLLATE nocase LIMIT 1", want: "Dock-A|Dock-A|2024-05-01 12:00"},
	},
	"only-empty-grouping-sets": {{sql: "SELECT 7 FROM trips GROUP BY GROUPING SETS ((), ())", want: mustRefuse + "7;7"}},
	"lag-in-own-order": {
		{sql: "SELECT id, lag(nullif(id % 3, 0) ORDER BY id DESC IGNORE NULLS) OVER (ORDER BY id ROWS BETWEEN 9 PRECEDING AND 9 FOLLOWING) FROM trips WHERE id < 4", want: mustRefuse + "0|1;1|2;2|;3|"},
		{sql: "SELECT id, lag(nullif(id % 3, 0) IGNORE NULLS) OVER (ORDER BY id DESC) FROM trips WHERE id < 4", want: "0|1;1|2;2|;3|"},
	},
	"limit-in-recursive-union": {
		{sql: "WITH RECURSIVE r(n) AS (SELECT 5 UNION ALL (SELECT n * 2 FROM (FROM r UNION ALL FROM r) WHERE n < 20 LIMIT 1)) FROM r", want: mustRefuse + "10;20;5"},
		{sql: "WITH RECURSIVE r(n) AS (SELECT 5 UNION ALL (SELECT n * 2 FROM (FROM r UNION ALL FROM r) WHERE n < 20 ORDER BY 1 LIMIT 1)) FROM r", want: "10;20;5"},
	},
	"columns-of-full-join": {
		{sql: "SELECT max(COLUMNS(lambda c: c IN ('id', 'lane'))) FROM trips FULL JOIN ticks USING (id)", want: mustRefuse + "59|1"},
		{sql: "SELECT max(COLUMNS('^(id|lane)$')) FROM trips FULL JOIN ticks USING (id)", want: "59|1"},
		{sql: "SELECT max(COLUMNS(lambda c: c IN ('id', 'lane'))) FROM (FROM trips FULL JOIN ticks USING (id))", want: "59|1"},
	},
}
