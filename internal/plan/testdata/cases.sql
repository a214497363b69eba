-- Queries that the random generator does not write, over its tables. Each must equal plain DuckDB.
-- One that ends in "-- ordered" must match row for row. Only one that ends in "-- whole" may warn.
SELECT 1 AS a, 2 AS a, NULL, 'x', [], 1e3, x'ff';
SELECT count(*) FROM t1;
SELECT count(*), sum(k), max(s) FROM t1 WHERE id < 0;
SELECT 1 FROM t1 HAVING true;
SELECT true FROM t1, t2 WHERE t1.id < 3; -- whole
FROM t1;
FROM main.T1 AS x(a, b) WHERE a > 5 ORDER BY ALL; -- ordered
SELECT * EXCLUDE (f, M) REPLACE (k + 1 AS k) FROM t1 ORDER BY k, id; -- ordered
SELECT * FROM t1 JOIN t2 USING (id);
SELECT k, t1.k, t2.* FROM t1 FULL JOIN t2 USING (k, j);
SELECT * FROM t1 RIGHT JOIN t2 USING (id) LEFT JOIN t3 USING (id);
SELECT * FROM (SELECT id, k FROM t1) NATURAL JOIN (SELECT id, s FROM t2);
SELECT a.id, b.id FROM t1 a ASOF JOIN t2 b ON a.k = b.k AND a.id >= b.id WHERE b.j > 0;
SELECT a.id, b.id FROM t1 a ASOF LEFT JOIN t2 b USING (j, id);
SELECT a.id, b.id FROM t1 a ASOF LEFT JOIN t2 b ON a.id < b.id; -- whole
SELECT a.id, b.id FROM t1 a JOIN t2 b ON a.id = b.s WHERE b.s IN ('9', '10');
SELECT a.id, b.id FROM t1 a JOIN t2 b ON a.d = b.d::TIMESTAMP AND a.j = b.m;
SELECT range, count(id) FROM range(6) LEFT JOIN t1 ON k = range GROUP BY ALL;
SELECT k + 1 AS x, x * 2 AS y FROM t1 WHERE y > 4;
SELECT -id AS id FROM t1 ORDER BY id; -- ordered
SELECT -id AS id FROM t1 ORDER BY id + 0; -- ordered
SELECT j, sum(k) AS k FROM t1 GROUP BY j HAVING k > 2 AND sum(k) > 3;
SELECT j AS k, count(*) FROM t1 GROUP BY t1.k, j HAVING k > 0;
SELECT k % 2 AS odd, 'all' AS label, 1 AS one, round(avg(m), 1) FROM t1 GROUP BY odd, 2, 3;
SELECT k, j, grouping(k), grouping(j, k), count(*), count(DISTINCT s) FROM t1 GROUP BY GROUPING SETS ((k, j), (j));
SELECT k, j, grouping(k, j), sum(m), avg(j) FROM t1 WHERE id < 0 GROUP BY ROLLUP (k, j);
SELECT k, count(*) FROM t1 GROUP BY GROUPING SETS ((k), (k)); -- whole
SELECT k, sum(count(*)) OVER (ORDER BY k) FROM t1 GROUP BY k; -- whole
SELECT j, stddev(m), var_pop(k), sem(m), corr(m, id), covar_samp(m, id), skewness(id), kurtosis(id), kurtosis_pop(id) FROM t1 GROUP BY j;
SELECT regr_slope(m, id), regr_intercept(m, id), regr_r2(m, id), regr_sxx(m, id), regr_syy(m, id), regr_sxy(m, id),
  regr_avgx(m, id), regr_avgy(m, id), regr_count(m, id), approx_count_distinct(s), product(m), count_if(b) FROM t1;
SELECT j, geomean(id + 1), wavg(m, id), avg(f), sum(f), avg(d), avg(to_days(k)), arg_min(s, id), max_by(m, id) FROM t1 GROUP BY j;
SELECT id, first(s), any_value(k), last(m) FROM t1 GROUP BY id;
SELECT j, list(id ORDER BY id DESC), max(id, 2), quantile_cont(m, [0.1, 0.9]), histogram(s), mad(id), entropy(s) FROM t1 GROUP BY j;
SELECT j, percentile_cont(0.3) WITHIN GROUP (ORDER BY id DESC), list(DISTINCT k ORDER BY k), count(DISTINCT (k, s)) FROM t1 GROUP BY j;
SELECT id, json_group_array(k) FROM t1 GROUP BY id; -- whole
SELECT sum(id::HUGEINT * 9007199254740993), avg(id::HUGEINT * 9007199254740993), min(to_microseconds(-id)) FROM t1;
SELECT count(*) FROM t1 GROUP BY CASE WHEN b THEN INTERVAL 1 DAY ELSE INTERVAL 24 HOUR END;
SELECT count(*) FROM t1 GROUP BY {a: f}, [f];
SELECT DISTINCT ON (k) k, id FROM t1 ORDER BY k, id DESC; -- ordered
SELECT id FROM t1 QUALIFY row_number() OVER (PARTITION BY k ORDER BY id DESC) <= 2;
SELECT id, lag(s, 1, '-') OVER w, first_value(m IGNORE NULLS) OVER w, sum(m) OVER (w ROWS 2 PRECEDING), ntile(2) OVER w
  FROM t1 WINDOW w AS (PARTITION BY j ORDER BY id);
SELECT id, row_number() OVER () FROM (FROM t1 ORDER BY id DESC); -- whole
SELECT j, list(id) FROM (FROM t1 ORDER BY id DESC) GROUP BY j;
SELECT s FROM (FROM t1 ORDER BY id DESC) WHERE k > 0 LIMIT 5; -- ordered
SELECT s FROM (FROM t1 ORDER BY id DESC) WHERE k > 0; -- ordered
SELECT count(*) FROM (FROM t1 LIMIT 5);
SELECT id FROM t1 ORDER BY id LIMIT 0;
SELECT id FROM t1 ORDER BY id LIMIT 10%; -- whole
SELECT id, s FROM t1 UNION ALL BY NAME SELECT m, id FROM t2 ORDER BY id, s, m; -- ordered
SELECT NULL AS a, '1' AS b FROM t1 UNION SELECT s, k FROM t2 UNION ALL SELECT 'z', 3;
SELECT DISTINCT NULL AS nothing, k FROM t1 ORDER BY k; -- ordered
SELECT k FROM t1 INTERSECT SELECT j FROM t2 INTERSECT SELECT id FROM t1 EXCEPT SELECT 1;
SELECT id, (SELECT s FROM t2 WHERE t2.id = t1.id) FROM t1;
SELECT id, (SELECT id FROM t2 WHERE t2.k = t1.k) FROM t1;
SELECT (SELECT id FROM t2);
SELECT (SELECT count(*) FROM t1), (SELECT max(s) FROM t2), EXISTS (FROM t3);
SELECT k, (SELECT count(*) + 1 FROM t2 WHERE t2.k = t1.k) FROM t1 GROUP BY k HAVING count(*) > (SELECT min(j) FROM t3);
SELECT id FROM t1 WHERE (k, s) IN (SELECT k, s FROM t2);
SELECT id FROM t1 WHERE s IN (SELECT DISTINCT s FROM t2 WHERE t2.j = t1.j);
SELECT id FROM t1 WHERE (k, j) NOT IN (SELECT k, j FROM t2); -- whole
SELECT id FROM t1 WHERE EXISTS (SELECT 1 FROM t2 WHERE t2.k = t1.k AND t2.id > t1.id LIMIT 1);
SELECT id, (SELECT s FROM t2 WHERE t2.j = t1.j ORDER BY d DESC, id LIMIT 1) FROM t1;
SELECT id, n FROM t1, LATERAL (SELECT count(*) AS n FROM t2 WHERE t2.id < t1.id) WHERE k > 0; -- whole
SELECT id, unnest([k, j]), unnest(range(j % 3)) FROM t1;
SELECT part, count(*) FROM t1, unnest(string_split(s, '')) u(part) WHERE part <> 'a' GROUP BY part;
SELECT unnest({a: id, b: s}) FROM t1;
SELECT p.a, p.inner.b, struct_pack(id, x.s), [y + k FOR y IN [1, 2] IF y > j], list_reduce([k, j], lambda y, z: y + z)
  FROM (SELECT *, {a: id, "inner": {b: s}} AS p FROM t1) x;
SELECT s.upper(), s[2:], s LIKE 'a%', s SIMILAR TO 'a.', trim(s, 'a'), position('b' IN s), substring(s FROM 2), left(s, 1), nullif(k, 1),
  if(b, 1, 2), CASE k WHEN 1 THEN 'x' END, try_cast(s AS INT), try(s::INT), extract(year FROM d), d + INTERVAL 1 MONTH, b IS TRUE,
  [k]::BIGINT[1], {x: k}::STRUCT(x VARCHAR), MAP {'a': k}, to_json({a: k})->'a', ~k, k ** 2, d::TIMESTAMPTZ, s::BLOB FROM t1 WHERE s <> 'é';
SELECT t1 FROM t1;
SELECT min(COLUMNS('^[kj]$')) FROM t1 WHERE b;
SELECT count(*) FROM t1 GROUP BY s COLLATE nocase;
WITH c AS (SELECT s COLLATE nocase AS s FROM t1) SELECT count(DISTINCT s) FROM c; -- whole
SELECT count(*) FROM (SELECT DISTINCT s::VARCHAR COLLATE nocase FROM t1); -- whole
FROM (SELECT j, b, sum(m) AS m FROM t1 GROUP BY ALL) PIVOT (sum(m) FOR b IN (true, false)); -- whole
FROM (SELECT id, k, j FROM t1) UNPIVOT (v FOR name IN (k, j));
WITH RECURSIVE up(n) AS (SELECT min(id) FROM t1 UNION SELECT id FROM t1 JOIN up ON id = n + 2) SELECT count(*) FROM up JOIN t2 ON n = id; -- whole
WITH t1 AS (SELECT k + 1 AS k FROM t1), t2(a) AS (FROM t1) SELECT a, count(*) FROM t2 GROUP BY a;
WITH sums AS (SELECT k, sum(m / 3) AS total FROM t1 GROUP BY k) SELECT count(*) > 0 FROM sums WHERE total = (SELECT max(total) FROM sums);
WITH few AS (SELECT id FROM t1 LIMIT 5) SELECT count(*) FROM few a JOIN few b USING (id);
SELECT count(*) FROM t1 USING SAMPLE 4 ROWS; -- whole
SELECT count(*) FROM t1 POSITIONAL JOIN t2; -- whole
SELECT id FROM t1 WHERE CASE WHEN id > 1000 THEN error('too large') ELSE b END;
SELECT s::INT FROM t1;
SELECT sum(s::INT) FILTER (WHERE s IN ('9', '10')) FROM t1;
SELECT n FROM (SELECT s::INT AS n FROM t1 WHERE s IN ('9', '10')) WHERE n > 9;
SELECT s::INT FROM t1 SEMI JOIN (VALUES ('9'), ('10')) v(s) USING (s);
SELECT id FROM t1 JOIN (SELECT s::INT AS n FROM t2 WHERE s IN ('9', '10')) ON n = id;
SELECT CASE WHEN b THEN sum(id) ELSE count() END, b FROM t1 GROUP BY b ORDER BY max(id) DESC, b; -- ordered
SELECT k, j FROM t1 GROUP BY ALL ORDER BY j DESC NULLS FIRST, k LIMIT 4 OFFSET 1; -- ordered
SELECT "select", "a ""b" FROM (SELECT id AS "select", s || '?$1' AS "a ""b" FROM t1) "the table" WHERE "a ""b" <> 'side0?$1';
WITH input AS (FROM t1), side0 AS (SELECT k, count(*) AS n FROM input GROUP BY k) SELECT * FROM side0 a JOIN side0 b USING (n);
SELECT "count_star()" FROM (SELECT count(*) FROM t1); -- whole
SELECT a_1 FROM (SELECT id AS a, k AS a FROM t1);
SELECT x.* FROM (SELECT {a: id} AS x FROM t1);
SELECT id::VARIANT AS v, (id, s) AS pair, union_value(n := id), id::BIGNUM, s::ENUM ('a', 'A'), d::TIMESTAMP_NS FROM t1 WHERE s IN ('a', 'A') ORDER BY 5, id; -- ordered
SELECT (SELECT max(t1.id + t2.id) FROM t2) FROM t1; -- whole
SELECT (SELECT sum(t1.id)) FROM t1; -- whole
SELECT (SELECT sum(t1.id) FROM t2 WHERE t2.id = 12 AND t2.k IS NOT DISTINCT FROM t2.k) FROM t1; -- whole
SELECT id FROM t1 WHERE k IN (SELECT k FROM t2 UNION SELECT t1.j); -- whole
SELECT id FROM t1 WHERE EXISTS (FROM t2 WHERE t2.k = t1.k AND EXISTS (FROM t3 WHERE t3.j = t1.j)); -- whole
SELECT id, (SELECT count(*) FROM t2 WHERE t1.b) FROM t1;
VALUES (1, 'a'), (2, NULL) ORDER BY 1 DESC; -- ordered
SELECT * FROM generate_series(1, 3), (SELECT max(id) FROM t1);
SELECT DISTINCT k FROM t1 WHERE k NOT IN (SELECT j FROM t2 WHERE j > 0);
SELECT a.j, count(DISTINCT b.s), max(b.d) FROM t1 a JOIN t2 b USING (k) WHERE a.j < b.j GROUP BY ALL;
SELECT DISTINCT n FROM (SELECT a.j, count(*) AS n FROM t1 a JOIN t2 b USING (k) GROUP BY ALL);
SELECT a.j, max(b.j, 3) FROM t1 a JOIN t2 b USING (k) GROUP BY ALL;
SELECT DISTINCT a.j, count(*) OVER (PARTITION BY b.j) FROM t1 a JOIN t2 b USING (k);
SELECT id, m / sum(m) OVER (), count(*) OVER (), max(s) FILTER (b) OVER () FROM t1;
SELECT id, rank() OVER (ORDER BY m DESC) AS place FROM t1 QUALIFY place <= 5;
SELECT id, row_number() OVER (ORDER BY id), ntile(4) OVER (ORDER BY id) FROM t1; -- whole
SELECT time_bucket(INTERVAL 2 DAY, d), date_trunc('week', d) AS week, count(*), count(DISTINCT k) FILTER (b) FROM t1 GROUP BY ALL ORDER BY ALL; -- ordered
SELECT day::DATE, count(id) FROM generate_series(DATE '2027-01-01', DATE '2027-01-10', INTERVAL 1 DAY) g(day) LEFT JOIN t1 ON d = day::DATE GROUP BY 1;
WITH born AS (SELECT k, min(d) AS cohort FROM t1 GROUP BY k) SELECT cohort, d - cohort AS age, count(DISTINCT k) FROM t1 JOIN born USING (k) GROUP BY ALL;
SELECT k, sum(fresh::INT) OVER (PARTITION BY k ORDER BY id) FROM (SELECT *, coalesce(d - lag(d) OVER (PARTITION BY k ORDER BY id) > 1, true) AS fresh FROM t1);
SELECT k, min(id), max(id) FROM (SELECT *, id - row_number() OVER (PARTITION BY k ORDER BY id) AS run FROM t1) GROUP BY k, run;
SELECT id, avg(m) OVER (PARTITION BY j ORDER BY d RANGE BETWEEN INTERVAL 2 DAY PRECEDING AND CURRENT ROW), percent_rank() OVER (PARTITION BY j ORDER BY id) FROM t1;
SELECT a.id, b.id FROM t1 a JOIN t2 b ON a.k = b.k OR a.id = b.id; -- whole
SELECT a.id, b.id FROM t1 a JOIN t2 b ON a.k = b.k AND a.d BETWEEN b.d AND b.d + 2;
SELECT a.id, b.id FROM t1 a JOIN t2 b ON (a.k, a.j) = (b.k, b.j); -- whole
SELECT a.id, b.id FROM t1 a, t2 b WHERE lower(trim(a.s)) = lower(b.s) AND a.k::VARCHAR = b.k::VARCHAR;
SELECT a.id, b.id FROM t1 a JOIN t2 b ON a.k::UUID::VARCHAR = b.s WHERE a.k IS NULL;
SELECT a.id, b.id FROM t1 a JOIN t2 b ON md5(a.s)::UUID = md5(b.s);
SELECT a.id, b.id FROM t1 a JOIN t2 b ON a.d::TIMESTAMP_MS = b.d::TIMESTAMP; -- whole
SELECT a.id, b.id FROM t1 a JOIN t2 b ON [a.k] = [b.j]; -- whole
SELECT id, best FROM t1, LATERAL (SELECT max(m) AS best FROM t2 WHERE t2.k = t1.k);
SELECT t1.id, top.id FROM t1 CROSS JOIN LATERAL (SELECT id FROM t2 WHERE t2.k = t1.k ORDER BY id DESC LIMIT 2) top;
SELECT id, twice FROM t1, LATERAL (SELECT k * 2 AS twice);
SELECT id, x FROM t1 LEFT JOIN unnest([k, j]) u(x) ON true;
SELECT id, x, n FROM t1, unnest([k, j]) WITH ORDINALITY u(x, n);
SELECT id, x FROM t1, generate_series(1, j) g(x);
SELECT t1.id, key, value FROM t1, json_each(to_json({a: k, b: s}));
SELECT id FROM t1 a WHERE m > (SELECT avg(m) * 1.2 FROM t1 b WHERE b.k = a.k AND b.j = a.j);
SELECT id, (SELECT count(*) FROM t2 WHERE t2.k = t1.k AND t2.d < t1.d) FROM t1;
SELECT id, (SELECT max(id) FROM t2 WHERE t2.k = t1.k AND t2.id <= t1.id) FROM t1;
SELECT id FROM t1 WHERE EXISTS (SELECT 1 FROM t2 WHERE t2.k = t1.k GROUP BY k HAVING count(*) > 2); -- whole
SELECT id, ARRAY(SELECT id FROM t2 WHERE t2.k = t1.k ORDER BY id) FROM t1; -- whole
SELECT id FROM t1 WHERE (k, d) IN (SELECT k, max(d) FROM t1 GROUP BY k);
SELECT id FROM t1 WHERE k = ANY ([1, 2]) OR list_contains((SELECT list(DISTINCT j) FROM t2), k); -- whole
SELECT id FROM t1 WHERE b OR k IN (SELECT k FROM t2) OR EXISTS (FROM t3 WHERE t3.id = t1.id);
SELECT a.id, b.id FROM t1 a LEFT JOIN t2 b ON a.k = b.k AND b.j IN (SELECT j FROM t3); -- whole
SELECT a.id, b.id FROM t1 a JOIN t2 b ON a.k = b.k AND b.id = (SELECT max(id) FROM t2 c WHERE c.k = a.k);
SELECT sum(CASE WHEN k IN (SELECT k FROM t2) THEN m END), count(*) FILTER (WHERE j > (SELECT avg(j) FROM t3)) FROM t1;
SELECT k FROM t1 GROUP BY k ORDER BY (SELECT count(*) FROM t2 WHERE t2.k = t1.k), k; -- ordered
SELECT mode(j ORDER BY j), histogram(j), entropy(j) FROM t1; -- whole
SELECT count(DISTINCT k), count(DISTINCT (k, j)), median(m), quantile_cont(id, [0.5, 0.9]) FROM t1;
SELECT approx_quantile(id, 0.5) IS NOT NULL, len(approx_top_k(j, 2)) FROM t1; -- whole
SELECT string_agg(DISTINCT s, ',' ORDER BY s), list(DISTINCT j ORDER BY j) FROM t1; -- whole
SELECT arg_max(id, id, 3), min(id, 2), max_by(s, (d, id)), fsum(f), favg(m) FROM t1; -- whole
SELECT j, k, median(m), count(DISTINCT s) FROM t1 GROUP BY CUBE (j, k); -- whole
SELECT count(*), count(COLUMNS(*)) FROM t1;
SELECT j, max(COLUMNS(['k', 'm'])) FROM t1 GROUP BY ALL;
SELECT * LIKE '%d' FROM t1;
SELECT * RENAME (k AS key) FROM t1;
SELECT count(DISTINCT t1) FROM t1; -- whole
SELECT id, to_json(t1) FROM t1 WHERE f = f AND f <> 0;
PIVOT t1 ON b IN (true, false) USING sum(m), count(*) GROUP BY j; -- whole
UNPIVOT (SELECT id, k, j FROM t1) ON k, j INTO NAME what VALUE amount;
SELECT id FROM t1 ORDER BY s COLLATE nocase, id; -- whole
SELECT id FROM t1 WHERE s COLLATE nocase = 'a';
SELECT id FROM t1 ORDER BY m DESC, id FETCH FIRST 3 ROWS ONLY; -- ordered
SELECT id FROM t1 ORDER BY id LIMIT 2 + 1 OFFSET (SELECT 1); -- whole
SELECT total: sum(m), j FROM t1 GROUP BY j;
WITH c AS MATERIALIZED (FROM t1 WHERE b) SELECT count(*) FROM c a JOIN c b USING (k) JOIN c ON c.id = a.id;
SELECT regexp_extract(s, '(.)(.*)', ['head', 'tail']).head, strftime(d, '%G-%V'), d::TIMESTAMP AT TIME ZONE 'Asia/Tokyo', count(*) FROM t1 GROUP BY ALL;
SELECT to_json({k: k, s: s})->>'s' AS s, sum((to_json({k: k})->'k')::INT) FROM t1 GROUP BY 1;
SELECT e.key, sum(e.value) FROM (SELECT unnest(map_entries(MAP {'k': k, 'j': j})) AS e FROM t1) GROUP BY 1;
SELECT count(*) FROM (SELECT unnest([{a: k, b: s}], recursive := true) FROM t1) GROUP BY a;
(FROM t1 EXCEPT ALL FROM t2) UNION ALL (FROM t2 EXCEPT ALL FROM t1);
SELECT id, fill(m) OVER (PARTITION BY j ORDER BY id), nth_value(s, 2) OVER (PARTITION BY j ORDER BY id) FROM t1;
SELECT percentile_cont(0.9) WITHIN GROUP (ORDER BY m), percentile_disc([0.2, 1]) WITHIN GROUP (ORDER BY d) FROM t1;
SELECT k, quantile_cont(m, [0.5, 0.75]), quantile_disc(j, [-0.25, -1]) FILTER (b), quantile_cont(DISTINCT j, [0.1]) FROM t1 GROUP BY k;
SELECT x, n, count(*) FROM t1 JOIN unnest(string_split(s, '')) WITH ORDINALITY u(x, n) ON true GROUP BY ALL;
SELECT x, count(*) FROM t1 LEFT JOIN range(j) g(x) ON true GROUP BY x;
SELECT x, count(*) FROM t1 LEFT JOIN unnest(string_split(s, 'a')) g(x) ON false GROUP BY x; -- whole
SELECT day, count(*) FROM t1, generate_series(d, DATE '2027-01-05', INTERVAL 1 DAY) g(day) GROUP BY day;
SELECT a.id FROM t1 a, t2 b WHERE (SELECT count(*) FROM t3 WHERE t3.k = a.k AND t3.d < b.d) < 2 AND a.id = b.id;
SELECT id, (SELECT s FROM t2 WHERE t2.j = t1.j AND t2.d <= t1.d ORDER BY d DESC, id LIMIT 1), (SELECT sum(m) FROM t2 WHERE t2.j = t1.j AND id > t1.k) FROM t1;
SELECT k, (SELECT count(*) FROM t2 WHERE t2.k = t1.k AND t2.j <> t1.k) FROM t1 GROUP BY k;
SELECT id, (SELECT count(*) FROM t2 WHERE t2.k = t1.k AND t2.f < t1.f) FROM t1; -- whole
SELECT * RENAME (k AS key) FROM (VALUES (1), (2)) v(n) LEFT JOIN t1 ON n = k; -- whole
SELECT * RENAME (k AS key) FROM t1 RIGHT JOIN (VALUES (1), (200)) v(n) ON n = k; -- whole
SELECT * RENAME (k AS key) FROM t1 WHERE k IN (SELECT k + 1 FROM t1); -- whole
SELECT * RENAME (k AS key) FROM (FROM t1 ORDER BY id DESC); -- ordered_whole
SELECT j, b, grouping(j, b), count(DISTINCT s), sum(DISTINCT k) FILTER (m > 0), count(DISTINCT (k, d)), avg(m) FROM t1 GROUP BY CUBE (j, b);
SELECT j, count(DISTINCT s), avg(DISTINCT m) FROM t1 WHERE id < 0 GROUP BY ROLLUP (j);
SELECT j, b, count(DISTINCT f) FROM t1 GROUP BY GROUPING SETS ((j), (b));
SELECT j, count(DISTINCT j), count(DISTINCT s) FILTER (j > 0) FROM t1 GROUP BY ROLLUP (j); -- whole
SELECT id, sum(m) / sum(sum(m)) OVER (), count(DISTINCT max(k)) OVER (), rank() OVER (PARTITION BY max(j) ORDER BY id) FROM t1 GROUP BY id;
SELECT id, count(*) OVER () AS found, sum(1) OVER (), max(k) FILTER (j) OVER () FROM t1 WHERE b QUALIFY id < avg(id) OVER () ORDER BY id LIMIT 5; -- ordered
SELECT id, count(*) OVER (), row_number() OVER () FROM (FROM t1 ORDER BY id DESC); -- whole
SELECT a.id, b.id FROM t1 a LEFT JOIN t2 b ON a.d = b.d::VARCHAR AND a.k || '.2' = b.k;
SELECT a.id, b.id FROM t1 a LEFT JOIN t2 b ON a.s IN ('9', '10') AND a.s = b.id;
SELECT a.id, b.id FROM t1 a JOIN t2 b ON a.s = b.id JOIN t3 c ON c.id = a.id AND a.s IN ('9', '10');
SELECT id, (SELECT count(*) FROM t2 WHERE t2.id = t1.s) FROM t1 WHERE s IN ('9', '10');
SELECT id FROM t1 WHERE s IN ('9', '10') AND 0 < (SELECT count(*) FROM t2 WHERE t2.id = t1.s);
SELECT id, (SELECT count(*) FROM t2 WHERE t2.s = t1.id AND t2.s IN ('9', '10')) FROM t1;
SELECT a.id, b.id FROM t1 a JOIN t2 b ON a.id + 0.25 * (a.id % 2) = b.id::DECIMAL(38,0);
SELECT id FROM t1 WHERE id + 0.25 * (id % 2) IN (SELECT id::DECIMAL(38,0) FROM t2);
SELECT id FROM t1 WHERE id::DECIMAL(38,0) NOT IN (SELECT id + 0.25 * (id % 2) FROM t2);
SELECT id FROM t1 a WHERE EXISTS (FROM t2 b WHERE b.id::DECIMAL(37,0) = a.id + 0.001);
SELECT id FROM (SELECT id + 0.25 * (id % 2) AS id FROM t1) FULL JOIN (SELECT id::DECIMAL(38,0) AS id FROM t2) USING (id);
SELECT id + 0.25 * (id % 2) FROM t1 INTERSECT SELECT id::DECIMAL(38,0) FROM t2;
SELECT a.id, b.id FROM t1 a JOIN t2 b ON (a.id + 0.25 * (a.id % 2))::DECIMAL(38,30) = b.id::HUGEINT;
SELECT a.id, b.id FROM t1 a JOIN t2 b ON (a.id / 10)::DECIMAL(9,1) = (b.id / 10)::FLOAT;
SELECT a.id, b.id FROM t1 a JOIN t2 b ON a.id + 16777216 = (b.id + 16777216)::FLOAT;
SELECT id, id + 0.25 * (id % 2) > ALL (SELECT id::DECIMAL(38,0) FROM t2 WHERE id < 12) FROM t1; -- whole
SELECT id FROM t1 WHERE (id + 0.25 * (id % 2), 1) IN (SELECT id::DECIMAL(38,0), 1 FROM t2);
SELECT id FROM t1 a WHERE id + 0.25 * (id % 2) IN (SELECT id::DECIMAL(38,0) FROM t2 b WHERE b.id >= a.id);
SELECT id FROM t1 a WHERE id + 0.25 * (id % 2) IN (SELECT sum(round(id::DECIMAL(9,2))) FROM t2 GROUP BY id);
SELECT id, (SELECT count(*) FROM t2 b WHERE b.id::DECIMAL(38,0) = a.id + 0.25 * (a.id % 2)) FROM t1 a;
SELECT a.id, b.id FROM t1 a, t2 b WHERE a.id + 0.25 * (a.id % 2) IN (b.id::DECIMAL(38,0)) AND a.id = b.id;
SELECT a.id, b.id FROM t1 a, t2 b WHERE (a.id + 0.25 * (a.id % 2), 1) = (b.id::DECIMAL(38,0), 1); -- whole
SELECT a.id, b.id FROM t1 a ASOF JOIN t2 b ON a.id % 2 = b.id % 2 AND a.id - 0.25 >= b.id::DECIMAL(38,0);
SELECT id + 0.25 * (id % 2) FROM t1 EXCEPT ALL SELECT id::DECIMAL(38,0) FROM t2;
SELECT id, count(DISTINCT k) FILTER (j) OVER (), sum(DISTINCT k) FILTER (m) OVER () FROM t1;
SELECT unnest([k, j]) NOT IN (SELECT k FROM t2 WHERE k > 0), unnest([1, 2, 3]) FROM t1; -- whole
SELECT 'x', 1 + 1, j, count(*) FROM t1 GROUP BY ROLLUP ('x', 1 + 1, j); -- whole
SELECT id, x FROM t1 LEFT JOIN unnest(CASE WHEN b THEN array_value(k, j) END) u(x) ON true;
SELECT * RENAME (id AS x) FROM (SELECT id, {k: j} AS b FROM t1) a, (SELECT k FROM t2) b WHERE b.k = 1; -- whole
SELECT a.id FROM t1 a LEFT JOIN (SELECT id, [k] AS l FROM t2) b USING (id) WHERE l + [1] = [1];
SELECT {"NULL": id, nothing: NULL}, [NULL] FROM t1;
SELECT id FROM t1 a WHERE EXISTS (FROM (SELECT j, if(b, INTERVAL 1 MONTH, INTERVAL 30 DAY) AS i FROM t2) b WHERE a.j = b.j AND day(d + i) = day(d));
SELECT count(*) FROM (SELECT b, if(up, INTERVAL 1 MONTH, INTERVAL 30 DAY) AS i FROM (SELECT b, j > 0 AS up FROM t2)) x
  LEFT JOIN t3 ON x.b = t3.b AND day(d + i) = day(d);
WITH top AS (SELECT id FROM t1 ORDER BY -id LIMIT 20) SELECT list(id), (SELECT string_agg(id, ',') FROM top) FROM top; -- whole
WITH top AS (SELECT k, count(*) AS n FROM t1 GROUP BY k ORDER BY n DESC, k) SELECT (SELECT k FROM top LIMIT 1), (SELECT k FROM top LIMIT 1 OFFSET 1);
WITH top AS (SELECT k, sum(id) AS n FROM t1 GROUP BY k ORDER BY n DESC, k LIMIT 9) SELECT k, n / (SELECT sum(n) FROM top) FROM top; -- ordered
SELECT id, (SELECT max(id) FROM t2), (SELECT count(*) FROM t2 WHERE t2.j = t.j AND t2.id < t.id) FROM (FROM t1 ORDER BY id DESC) t LIMIT 3; -- ordered
SELECT id, count(*) OVER () FROM (FROM t1 ORDER BY id DESC) LIMIT 3; -- ordered_whole
SELECT id, rank() OVER (PARTITION BY j ORDER BY m) FROM (FROM t1 ORDER BY id DESC);
SELECT k IN (SELECT k FROM t2), (SELECT 1), count(*) FROM t1 GROUP BY ROLLUP (k IN (SELECT k FROM t2), (SELECT 1), k); -- whole
SELECT id FROM t1 WHERE EXISTS (FROM (SELECT unnest({k: id}) FROM t2) WHERE k = 12); -- whole
SELECT a.id, b.id FROM (SELECT id, id::INT::VARIANT AS x FROM t1) a RIGHT JOIN (SELECT id, id::VARIANT AS x FROM t2 WHERE id::VARCHAR LIKE '%1') b USING (x);
SELECT k IN (SELECT k FROM t2), count(*) FROM t1 GROUP BY k IN (SELECT k FROM t2); -- whole
WITH rest AS (SELECT id FROM t2 OFFSET 30) SELECT count(*) FROM rest a JOIN rest b USING (id); -- whole
SELECT DISTINCT ON (s) s, id FROM (FROM t3 ORDER BY hash(id));
SELECT id, lag(id) OVER (), rank() OVER (PARTITION BY j ORDER BY id) FROM (FROM t2 ORDER BY hash(id)); -- whole
SELECT main.t1.id, memory.MAIN.t1.k FROM main.t1 WHERE main.t1.b;
WITH c AS (SELECT sum(k), max(j) + 1, min(id) AS least FROM t1) UNPIVOT c ON COLUMNS(*);
WITH c AS (SELECT k, count(*) FROM t1 GROUP BY k) FROM c a NATURAL JOIN c b; -- whole
UNPIVOT (SELECT ID, t1.K, to_json(struct_pack(J))::VARCHAR = '{"j":1}' AS one FROM t1) ON id, k;
SELECT to_json(struct_pack(J)), count(*) FROM t1 GROUP BY j; -- whole
SELECT k AS x, to_json(struct_pack(x)), list_transform([k], lambda e: to_json(struct_pack(e))) FROM t1;
SELECT unnest({n: id}), n + 1 FROM (SELECT id, 5 AS n FROM t1);
SELECT to_json(q) FROM (SELECT * AS n FROM (SELECT id, k FROM t1)) q(x);
SELECT quantile_disc(j, [0, -1]) FROM t1 GROUP BY b;
SELECT (SELECT sum(t1.id) WHERE sum(t1.id) IN (SELECT j FROM t3)) FROM t1; -- whole
SELECT unnest([1, (SELECT 2)]), count(*) FROM t1 GROUP BY unnest([1, (SELECT 2)]); -- whole
SELECT id, rank() OVER (ORDER BY id), ntile(9) OVER () FROM (FROM t1 ORDER BY hash(id)); -- whole
SELECT id, sum(k) OVER (PARTITION BY j) FROM (FROM t1 ORDER BY hash(id));
SELECT n, list(x) FROM (SELECT id AS n, unnest([k, 99, j]) AS x, t1 FROM t1) GROUP BY n;
SELECT id, json_group_array(x) FROM (SELECT id, unnest([k, 99, j]) AS x FROM t1) GROUP BY id; -- whole
SELECT id FROM t1 WHERE k <> ANY (SELECT to_json({k: k}) FROM t2); -- whole
UNPIVOT (SELECT * REPLACE (j + 1 AS J) FROM (SELECT id, j FROM t1) RIGHT JOIN (SELECT id AS "ID" FROM t2) USING (id)) ON COLUMNS(*);
SELECT count(*) FROM (SELECT DISTINCT * EXCLUDE ("max(id)") FROM (SELECT j % 2, max(id) FROM t1 GROUP BY j)); -- whole
SELECT * REPLACE (0 AS k) FROM (SELECT id, k FROM t1) a JOIN (SELECT id, k FROM t2) b ON a.id = b.id; -- whole
UNPIVOT (SELECT (SELECT max(id) FROM t2), max(id) + (SELECT count(*) FROM t2) FROM t1) ON COLUMNS(*); -- whole
SELECT * REPLACE ((SELECT max(id) FROM t2) AS k), COLUMNS('^[kj]$') + (SELECT min(id) FROM t2) FROM t1; -- whole
-- Paths into JSON, totals under GROUP BY ALL, calendars, LATERAL and COLUMNS.
SELECT doc->'a'->>0, doc->'b'->>'c', count(*) FROM (SELECT json_object('a', [k], 'b', {c: s}) AS doc FROM t1) GROUP BY ALL;
SELECT j, sum(m) / (SELECT sum(m) FROM t1) FROM t1 GROUP BY ALL;
SELECT x, range, count(*) FROM t1, unnest([k, j]) x, range(j) GROUP BY ALL;
SELECT x.unnest FROM t1, unnest([to_json({a: k})]) x;
SELECT day, count(id) FROM generate_series((SELECT min(d) FROM t2) - 2, (SELECT max(d) FROM t2), INTERVAL 1 DAY) g(day) LEFT JOIN t1 ON d = day GROUP BY day;
SELECT big, x, sum(twice) FROM t1, LATERAL (SELECT m * 2 AS twice, twice > 1 AS big), LATERAL (SELECT unnest([k, j]) AS x) GROUP BY ALL;
SELECT x, count(*) FROM t1 LEFT JOIN LATERAL (SELECT unnest(range(j)) AS x) ON true GROUP BY x; -- whole
SELECT t1.id, l.* FROM t1 LEFT JOIN LATERAL (SELECT id, 1 AS one FROM t2 WHERE t2.k = t1.k AND t2.d < t1.d AND t1.b ORDER BY d DESC, 1 LIMIT 2) l ON true;
SELECT t1.id, l.* FROM t1 LEFT JOIN LATERAL (SELECT id, coalesce(j, 0) AS j0 FROM t2 WHERE t2.k = t1.k AND t2.id > t1.id) l ON true;
SELECT id, l.* FROM t1, LATERAL (SELECT count(*) + t1.j, median(m), 5 FROM t2 WHERE t2.k = t1.k + 1) l(n, middle, five);
SELECT to_json(x) FROM (SELECT b, sum(COLUMNS('^[kj]$')) AS "sum_\0", max(COLUMNS(['S', 'm'])), count(COLUMNS(* EXCLUDE (ID))) FROM t1 GROUP BY ALL) x;
SELECT count(COLUMNS(*)) FROM t1 FULL JOIN t2 USING (id);
SELECT to_json(x) FROM (SELECT count(*) FILTER (COLUMNS('^[kj]$') IS NULL) AS n FROM t1) x; -- whole
SELECT id, -COLUMNS('^m') FROM t1 ORDER BY m, id; -- ordered
SELECT list(x) FROM (SELECT first(id ORDER BY COLUMNS('^(j|id)$')) AS x FROM t1); -- whole
-- One column under two names, of which only one is grouped by.
SELECT j, -sum(k) AS k FROM (SELECT *, k AS key FROM t1) GROUP BY j, key HAVING k > 3; -- whole
SELECT j + 1, count(*) FROM (SELECT j, j AS same FROM t1) GROUP BY ROLLUP (j, same + 1); -- whole
SELECT d AS day, month(day), count(*) FROM t1 GROUP BY GROUPING SETS ((d), (month(d))); -- whole
SELECT count(*) FROM t1 x JOIN t1 y USING (k, k);
SELECT * FROM t1 FULL JOIN t2 USING (k, j, K);
SELECT * FROM t1 RIGHT JOIN t2 USING (id, id) LEFT JOIN t3 USING (id, id);
SELECT a.id, b.id FROM t1 a ASOF JOIN t2 b USING (j, j, id);
SELECT a.id, b.id FROM t1 a ASOF JOIN t2 b USING (id, j, id);
SELECT a.id, b.id FROM t1 a ASOF JOIN t2 b USING (j, id, id);
-- A subquery's order, through windows over all rows, unnest, WITH entries that are read twice, and steps that are not split.
WITH c AS (SELECT id, row_number() OVER () AS place FROM (FROM t1 ORDER BY hash(id))) SELECT id, place, (SELECT count(*) FROM c) FROM c LIMIT 2; -- ordered_whole
WITH c AS (SELECT k, row_number() OVER () AS place FROM (FROM t1 ORDER BY k)) SELECT k, place, (SELECT count(*) FROM c) FROM c; -- ordered_whole
SELECT j, list(id), first(before) FROM (SELECT *, lag(id) OVER () AS before FROM (FROM t1 ORDER BY hash(id))) GROUP BY j; -- whole
SELECT DISTINCT ON (j) j, id FROM (SELECT *, count(*) OVER () FROM (FROM t1 ORDER BY hash(id))); -- whole
SELECT id, unnest([k, 99, j]) FROM (FROM t1 ORDER BY hash(id)); -- ordered
SELECT id, unnest([k, 99, j]) FROM (FROM t1 ORDER BY hash(id)) LIMIT 50 OFFSET 2; -- ordered
SELECT b, list(x) FROM (SELECT b, unnest([3, 1, 2]) AS x FROM (FROM t1 ORDER BY j)) GROUP BY b;
SELECT id, list(x), first(x), string_agg(x, '/') FROM (SELECT id, unnest([k, 99, j]) AS x FROM t1) WHERE x <> 1 GROUP BY id;
SELECT j, list(x) FROM (SELECT j, unnest([3, 1, 2]) AS x FROM (SELECT j FROM t1 UNION ALL SELECT j FROM t2 GROUP BY j, k)) GROUP BY j;
SELECT id, x, row_number() OVER (PARTITION BY id), lag(x) OVER (PARTITION BY id) FROM (SELECT id, unnest([k, 99, j]) AS x FROM t1);
SELECT to_json(struct_pack(max(k))) FROM t1; -- whole
SELECT count(*), sum(x) FROM (SELECT unnest([k, j]) AS x FROM (FROM t1 ORDER BY id));
WITH c AS (SELECT * RENAME (id AS n) FROM t1 ORDER BY hash(id)) SELECT n, (SELECT max(n) FROM c) FROM c LIMIT 5; -- ordered_whole
WITH c AS (SELECT * RENAME (id AS n) FROM (FROM t1 ORDER BY hash(id))) SELECT (SELECT list(n) FROM c), (SELECT n FROM c LIMIT 1); -- whole
SELECT id, k IN (SELECT k FROM t2) FROM (FROM t1 ORDER BY hash(id) LIMIT 50%) LIMIT 7; -- ordered_whole
WITH RECURSIVE c(n) AS (SELECT max(id) FROM t1 UNION ALL SELECT n - 1 FROM c WHERE n > 0) SELECT n % 3, list(n), (SELECT count(*) FROM c) FROM c GROUP BY 1; -- whole
-- Keys that make several rows of one, GROUPING() of all keys, and HAVING under GROUP BY ALL.
SELECT unnest(['x', 'y']), count(*) FROM t1 GROUP BY unnest(['x', 'y']);
SELECT unnest([1, 2]) + 1, generate_subscripts([5, 6], 1), sum(k) FROM t1 GROUP BY unnest([1, 2]), generate_subscripts([5, 6], 1);
SELECT grouping(), b, j, count(*) FROM t1 GROUP BY CUBE (j, b) HAVING grouping() <> 1;
SELECT id % 2, sum(k) FROM t1 GROUP BY ALL HAVING id % 2 > 0;
SELECT id % 2 AS odd, sum(k) AS k FROM t1 GROUP BY ALL HAVING odd IN (SELECT j FROM t2) AND k > 0;
SELECT id % 2, sum(k) FROM t1 GROUP BY ALL HAVING id % 2 > 0 AND j > 0;
SELECT id % 2, sum(k) FROM t1 GROUP BY ALL HAVING t1.id % 2 > 0; -- whole
SELECT id % 2, sum(k) FROM t1 GROUP BY ALL HAVING id > 3; -- whole
SELECT id % 2, sum(k) AS id FROM t1 GROUP BY ALL HAVING id % 2 > 0; -- whole
SELECT j, sum(k) FROM t1 GROUP BY ALL HAVING t1.b AND j > 0 AND max(id) > 3;
-- The type of a name in a chain of joins USING it.
SELECT DISTINCT k::VARCHAR FROM t1 JOIN (SELECT m AS k FROM t2) USING (k) FULL JOIN t3 USING (k);
SELECT DISTINCT k::VARCHAR FROM t1 FULL JOIN t3 USING (k) LEFT JOIN (SELECT m AS k FROM t2) USING (k);
SELECT DISTINCT k::VARCHAR FROM t3 RIGHT JOIN (t1 NATURAL FULL JOIN (SELECT m AS k FROM t2)) USING (k);
SELECT id, t3.k FROM t1 FULL JOIN t2 USING (id) JOIN t3 USING (id);
SELECT a.id, b.id FROM t1 a ASOF JOIN t2 b USING (j, id, ID);
-- Expressions that are spelled almost as a key of grouping sets is.
SELECT upper(s), main.upper(s), [j], ARRAY[j] FROM t1 GROUP BY ROLLUP (s, j, upper(s), [j]);
SELECT id, t1.id, coalesce(t1.id, t2.id) FROM t1 FULL JOIN t2 USING (id) GROUP BY ROLLUP (t1.id, t2.id, id); -- whole
SELECT k, id FROM t1 ORDER BY COLUMNS(* REPLACE (-id AS id)); -- ordered_whole
WITH c AS (SELECT id, unnest([3, 1, 2]) AS x FROM t1 JOIN t2 USING (id)) SELECT id, list(x + (SELECT max(j) FROM t2)), (SELECT count(*) FROM c) FROM c GROUP BY id;
SELECT j, list_apply([1], lambda x: x + j), list_apply([1], lambda "?": "?") FROM t1 GROUP BY ROLLUP (j, list_apply([1], lambda y: y + j));
(SELECT id, k FROM t1 ORDER BY id LIMIT 9) ORDER BY k DESC, 1 LIMIT 4; -- ordered
SELECT list(n) FROM (((SELECT * RENAME (id AS n) FROM t1 ORDER BY hash(n) LIMIT 9) LIMIT 7 OFFSET 1) ORDER BY ALL DESC); -- whole
SELECT id, list(x) FROM (SELECT id, unnest([3, id + 100, 1, id + 200, 3]) AS x FROM t2) WHERE x NOT IN (SELECT id FROM t1 WHERE id > 3) GROUP BY id;
SELECT id FROM (SELECT id, 'k' AS x FROM t1 ANTI JOIN t1 b USING (id)) WHERE x = to_json(true);
SELECT id, x, row_number(ORDER BY x, id) OVER (PARTITION BY b) FROM (SELECT id, b, unnest([3, 1, 2]) AS x FROM t1);
SELECT to_json(q) FROM (SELECT * FROM (SELECT id FROM t1) RIGHT JOIN (SELECT id AS "ID" FROM t2) USING (id) FULL JOIN (SELECT id FROM t3) USING (id)) q;
SELECT to_json(q) FROM (SELECT ID FROM t1 FULL JOIN t2 USING (id)) q;
-- alias() beside a subquery, in a column that has a name.
SELECT alias(k), alias((SELECT max(m) FROM t1) + 1) AS x FROM t1; -- whole
-- A term after the brackets that is not a column of the output, and the remedy for a field without a name.
(SELECT id, k FROM t1 ORDER BY id LIMIT 9) ORDER BY -k, j + id DESC, 1; -- ordered
(SELECT -id AS k FROM t1 ORDER BY id LIMIT 9) ORDER BY k + 0, t1.k, id; -- ordered
((SELECT s FROM t1 ORDER BY id LIMIT 20) ORDER BY hash(id) LIMIT 7) ORDER BY m, id; -- ordered
(SELECT j FROM t1 GROUP BY j ORDER BY j LIMIT 4) ORDER BY sum(id), j; -- ordered
(SELECT * EXCLUDE (m) FROM t1 ORDER BY id LIMIT 9) ORDER BY m, rank() OVER (PARTITION BY b ORDER BY id), id; -- ordered
SELECT list(s) FROM ((SELECT s FROM t1 ORDER BY id LIMIT 9) ORDER BY (SELECT max(id) FROM t2 WHERE t2.j = t1.j), id);
SELECT to_json(struct_pack(odd := j % 2, level := GROUPING(j % 2))), count(*) FROM t1 GROUP BY j % 2;
SELECT to_json(struct_pack(j % 2)) FROM t1 x GROUP BY j % 2; -- whole
SELECT union_value(a := {b: union_value(c := id)})::VARCHAR, to_json(union_value(a := union_value(c := k))), {x: union_value(a := id), y: union_value(b := s)} FROM t1;
-- The first rows of each partition keep the sign of their zeros.
SELECT id, f::VARCHAR, signbit(f) FROM (FROM t1 QUALIFY row_number() OVER (PARTITION BY k ORDER BY id) <= 5);
-- A subquery's order breaks the ties of DISTINCT ON's own.
SELECT DISTINCT ON (j) j, id FROM (FROM t1 ORDER BY id DESC) ORDER BY j; -- ordered
SELECT DISTINCT ON (j) j, id FROM (FROM t1 ORDER BY hash(id)) ORDER BY j DESC LIMIT 3; -- ordered
-- A subquery repeats a key of grouping sets, in a set that lacks the key's column (M950).
SELECT j, (SELECT count(*) FROM t2 WHERE t2.j + 1 = t1.j + 1) FROM t1 GROUP BY GROUPING SETS ((), (j + 1), (j + 1, j)); -- whole
SELECT j + 1, count(*) FROM t1 GROUP BY GROUPING SETS ((j + 1), (j)) HAVING EXISTS (FROM t2 WHERE t2.j = t1.j + 1); -- whole
