-- Spark SQL, one query on each line. record.py asks Spark for its answers. All were written by a model.

-- Twenty everyday idioms.
select depot, count(*) n, round(sum(kg),2) kg from ev group by depot
select date_format(ts,'yyyy-MM-dd') d, count(distinct customer) n from ev group by 1
select count(*) from ev where to_date(ts) >= date_sub(date'2027-01-08', 3)
select customer, datediff(max(ts), min(ts)) d from ev group by 1
select tag, count(*) from ev lateral view explode(tags) t as tag group by 1
select customer, size(collect_set(depot)) n from ev group by 1
select get_json_object(payload,'$.t') t, count(*) from ev group by 1
select `depot`, count(*) from `ev` where depot = "ham-01" group by 1
select nvl(depot,'none') d, sum(if(kg>50,1,0)) from ev group by 1
select split(route,'-')[1] as leg, count(*) from ev group by 1
select regexp_extract(note,'ref ([0-9]+)') ref from ev where id < 20
select regexp_replace(note,'[0-9]','#') n, count(*) from ev group by 1
select cast(kg as int) div 10 b, count(*) from ev group by 1
select sum(cast(kg as int)) from ev
select dayofweek(ts) d, count(*) from ev group by 1
select id from (select id, row_number() over (partition by customer order by depot, id) rn from ev) where rn = 1
select concat(depot,':',route) k, count(*) from ev group by 1
select depot, route, count(*) from ev group by rollup(depot, route)
select a.customer, count(*) from ev a left anti join (select distinct customer from ev where kg > 89) b on a.customer = b.customer group by 1
select from_unixtime(unix_timestamp(ts),'yyyy-MM-dd HH') h, count(*) from ev group by 1

-- Each function and operator, on awkward values.
select customer, count(*), count(qty), count(distinct qty), count(distinct qty, paid), count(qty, paid), count_if(paid), sum(qty), sum(distinct qty), sum(price), sum(weight), avg(qty), mean(weight), min(status), max(day) from orders group by 1
select customer, min_by(status, id), max_by(status, id), bool_and(paid), every(paid), bool_or(paid), sum(qty) filter (where paid), any_value(customer), first(customer, true), last(customer) from orders group by 1
select customer, stddev(qty), stddev_samp(qty), stddev_pop(qty), variance(weight), var_samp(qty), var_pop(qty), covar_pop(qty, id), covar_samp(qty, id), median(qty), percentile(price, 0.3), percentile(qty, array(0.25, 0.5)) from orders group by 1
select corr(kg, id), percentile_approx(customer, 0.5), approx_percentile(kg, array(0.1, 0.95), 10000) from ev
select customer, sort_array(collect_list(qty)), sort_array(collect_set(qty)), array_sort(array_agg(status)), sort_array(collect_list(distinct qty) filter (where qty > 9)) from orders group by 1
select count(*), sum(qty), count_if(paid), collect_list(qty), collect_set(qty) from orders where id < 0
select customer, paid, grouping(paid), grouping_id(customer, paid), count(*) from orders group by customer, paid with cube
select customer, paid, count(*) from orders group by grouping sets ((customer), (paid), ())
select id, row_number() over w, rank() over w, dense_rank() over w, percent_rank() over w, cume_dist() over w, ntile(3) over w from orders window w as (partition by paid order by qty desc, id)
select id, lag(qty) over (order by id), lead(qty, 2) over (order by id), lag(qty, 1, 0) over (order by id), lag(qty) ignore nulls over (order by id), nth_value(qty, 2) over (order by id), first(qty, true) over (partition by paid order by id desc), last_value(qty) ignore nulls over (order by id), first_value(status) over (partition by customer order by day, id), last(qty) over (order by id) from orders
select id, sum(qty) over (order by day), avg(qty) over (partition by customer order by id rows between 2 preceding and current row), count(*) over (order by qty range between 1 preceding and 1 following), collect_list(qty) over (partition by customer order by id), max(qty) over () from orders
select id, coalesce(qty, weight), nvl(code, 0), ifnull(status, '?'), greatest(qty, id, 3), least(day, date '2027-01-05'), if(paid, qty, 0.5), nvl2(qty, 'y', 'n'), nullif(qty, 0), isnull(qty), isnotnull(qty), isnan(weight), qty <=> customer from orders
select id, abs(qty), round(weight), round(weight, 2), round(price), round(price, 1), round(qty, -1), floor(weight), ceil(price), ceiling(weight), sign(qty), signum(weight), sqrt(qty), ln(qty), log(weight), log10(qty), log2(qty), pow(qty, 2), power(2, qty) from orders
select id, exp(qty), cbrt(qty), sin(qty), cos(qty), tan(qty), atan(qty), atan2(qty, 2), degrees(qty), radians(qty), pi() from orders
select id, qty div 3, qty % 3, mod(qty, -3), pmod(qty, 3), pmod(qty, -3), weight % 2, try_divide(id, qty), qty / 2, price * 2, -qty - -1, qty & 6, qty | 1, qty ^ 5, ~qty, 2 + qty * (3 - id), 1e2, 10L from orders
select id, cast(weight as int), cast(price as bigint), cast(code as int), try_cast(dirty as int), try_cast(dirty as double), try_cast(dirty as date), try_cast(dirty as boolean), cast(weight as decimal(9, 2)), cast(price as decimal), cast(paid as int), cast(qty as boolean) from orders
select id, cast(weight as string), cast(price as string), cast(paid as string), cast(placed as string), cast(day as timestamp), cast(placed as date), cast(placed as bigint), cast(placed as double), cast(id as timestamp), string(qty), int(weight), bigint(code), double(qty), date(dt), timestamp(dt) from orders
select id, concat(status, '-', qty), status || day, concat_ws('/', status, qty, code), concat_ws(',', labels), concat(items, array(9)), upper(status), ucase(code), lower(status), lcase(code), initcap(status), length(status), len(qty), char_length(status), character_length(code) from orders
select id, trim(status), ltrim(status), rtrim(status), trim(both 'n' from status), trim(leading '0' from code), substring(status, 2), substr(status, 0, 2), substr(status, -3), substr(status, -5, 3), substring(status from 2 for qty), substr(status, qty, 4), substr(status, qty), substr(day, 1, 7) from orders
select id, left(status, qty), right(status, qty), left(status, -1), lpad(qty, 3, '0'), rpad(status, 5, '.,'), lpad(code, qty), rpad(code, 2), repeat(code, qty), reverse(status), replace(status, 'a', 'A'), replace(status, 'a'), translate(status, 'ai', 'x'), instr(status, 'i'), locate('a', status), position('a' in status) from orders
select id, contains(status, 'ai'), startswith(status, 'p'), endswith(status, ''), split(status, '\\.'), split(status, '[ a]'), split_part(status, ' ', 2), split_part(status, '.', -1), substring_index(status, '.', 2), substring_index(status, ' ', -1), substring_index(status, '.', qty), md5(status), sha1(status), sha2(status, 256) from orders
select id, status like '%\\%\\_%', status like '%\_o%', status ilike 'PAID%', status not like 'n_w', status like '50!%%' escape '!', status rlike '^[a-z]+$', regexp_like(status, r'\d'), regexp(status, 'a'), regexp_extract(status, '(\\w+) (\\w+)', 2), regexp_extract_all(status, '([a-z])[a-z]', 1), regexp_replace(status, '(a)(.)', '$2\\$$1'), 'it\'s' "x" from orders
select id, get_json_object(doc, '$.a'), get_json_object(doc, '$.a.b[1]'), get_json_object(doc, '$.s'), get_json_object(doc, '$.n') from orders
select id, to_date(dt), to_date(placed), to_date(replace(dt, '-', ''), 'yyyyMMdd'), to_timestamp(dt), to_timestamp(dt || ' 03', 'yyyy-MM-dd HH'), date_format(placed, "yy/M/d EEE MMM h:mm a 'at' ss.SSS DDD"), date_format(dt, 'EEEE MMMM'), unix_timestamp(placed), to_unix_timestamp(dt, 'yyyy-MM-dd'), from_unixtime(id * 99999), from_unixtime(weight, 'HH:mm:ss') from orders
select id, year(day), quarter(dt), month(placed), day(day), dayofmonth(day), dayofyear(day), weekofyear(day), hour(placed), minute(shipped), second(placed), dayofweek(day), weekday(day), extract(year from day), date_part('week', placed), timestamp_seconds(id), timestamp_millis(id), unix_millis(placed) from orders
select id, date_add(day, customer), dateadd(dt, 1), date_sub(placed, 1), datediff(placed, day), date_diff(day, '2027-01-01'), add_months(day, qty), last_day(day), make_date(2027, customer + 1, 1), date_trunc('WEEK', placed), date_trunc('hour', shipped), date_trunc('MM', day), trunc(day, 'MM'), trunc(placed, 'year') from orders
select id, day + 1, day - customer, day + interval 1 month, day - interval '2' day, day + interval 3 hours, placed - interval 90 minutes, timestampdiff(HOUR, placed, shipped), datediff(DAY, placed, shipped), timestampadd(MONTH, 1, placed), from_utc_timestamp(placed, 'America/Chicago'), to_utc_timestamp(shipped, 'Asia/Tokyo') from orders
select id, dt >= date '2027-01-31', day between '2027-01-01' and '2027-02-01', placed < '2027-02-01', code = 7, code > qty, qty = '3', qty in (1, 2, null), dt in ('2027-01-31'), day < placed, current_date() > date '2020-01-01', now() > timestamp '2020-01-01 00:00:00', current_timestamp() is null, current_date is null from orders
select id, size(items), cardinality(attrs), array_size(labels), try_element_at(items, -1), element_at(attrs, 'size'), attrs['floor'], if(size(items) > 1, items[1], null), array_contains(items, 5), array_contains(items, 1), array_join(labels, '+'), array_max(items), array_min(labels), array_distinct(items), sort_array(items), sort_array(items, false), array_sort(labels), reverse(items) from orders
select id, sequence(1, qty), transform(items, x -> x / 2), filter(items, x -> x > qty), transform(labels, s -> upper(s)), array(qty, 1), named_struct('a', qty).a, struct(id, qty as n), map('k', qty)['k'], map_keys(attrs), map_values(attrs), address.city, orders.address.zip + 1 from orders
select id, explode(items) as item from orders
select id, p, label from orders lateral view outer posexplode(labels) t as p, label
select id, k, v, item from orders lateral view explode(attrs) m as k, v lateral view explode_outer(items) i as item where coalesce(item, 0) < 5
select id, qty, status from orders order by qty, status desc, id limit 30 offset 2 -- in order
select qty as Total from orders union select customer from orders except select 3 order by Total desc -- in order
select qty from orders intersect all select customer from orders
with big as (select customer, sum(price) total from orders group by customer having total > 0) select /*+ broadcast(b) */ o.id, b.* from orders o left join big b using (customer) distribute by id
select id from orders o left semi join ev on o.qty = ev.customer where exists (select 1 from orders p where p.id = o.qty) and qty not in (select id from orders where id > 9)
select qty + 1 as n, n * 2 as m, case when paid then 'y' else status end, case qty when 1 then 0.5 end, (select max(id) from orders) from orders
select a, b / 2 from values (1, 3), (2, null) as t(a, b)
select upper(status) s, count(*) from orders group by all order by 2 desc, s -- in order

-- Reports as analysts write them.
SELECT date_trunc('DAY', ts) AS day, depot, COUNT(*) AS scans, ROUND(AVG(kg), 1) AS avg_kg, SUM(CASE WHEN kg > 80 THEN 1 ELSE 0 END) / COUNT(*) AS heavy FROM ev WHERE ts >= '2027-01-03' AND depot IS NOT NULL GROUP BY 1, 2
WITH gaps AS (SELECT customer, ts, unix_timestamp(ts) - unix_timestamp(LAG(ts) OVER (PARTITION BY customer ORDER BY ts)) AS gap FROM ev), marked AS (SELECT *, SUM(IF(gap > 1800 OR gap IS NULL, 1, 0)) OVER (PARTITION BY customer ORDER BY ts) AS session FROM gaps) SELECT customer, MAX(session) sessions, CAST(AVG(gap) / 60 AS INT) minutes FROM marked GROUP BY customer
SELECT e.depot, o.status, COUNT(DISTINCT e.customer) FROM ev e JOIN orders o ON e.customer = o.customer AND to_date(e.ts) = o.day WHERE o.paid GROUP BY e.depot, o.status
SELECT customer, kg, r FROM (SELECT customer, kg, DENSE_RANK() OVER (PARTITION BY customer ORDER BY CAST(kg AS INT) DESC) r FROM ev) t WHERE r <= 2 AND customer % 10 = 0
SELECT floor(kg / 10) * 10 AS bucket, count(1), round(100.0 * count(1) / sum(count(1)) over (), 2) pct FROM ev GROUP BY floor(kg / 10) * 10 ORDER BY bucket -- in order
SELECT cast(get_json_object(payload, '$.t') AS int) > 15 AS warm, percentile_approx(kg, 0.9) FROM ev GROUP BY 1
SELECT element_at(split(route, '-'), -1) dest, size(split(route, '-')) - 1 legs, count(*) FROM ev WHERE array_contains(tags, 'a') OR size(tags) = 0 GROUP BY 1, 2
SELECT date_format(placed, 'yyyy-MM') m, sum(price * qty) revenue, sum(price * qty) - lag(sum(price * qty)) over (order by date_format(placed, 'yyyy-MM')) growth FROM orders GROUP BY date_format(placed, 'yyyy-MM')
SELECT customer, avg(price), sum(price) / count(*) FROM orders GROUP BY customer
SELECT id, months_between(day, to_date(placed)) FROM orders
SELECT coalesce(o.customer, e.customer) c, nvl(o.n, 0) + nvl(e.n, 0) FROM (SELECT customer, count(*) n FROM orders GROUP BY 1) o FULL OUTER JOIN (SELECT customer, count(*) n FROM ev WHERE id < 9 GROUP BY 1) e ON o.customer <=> e.customer
SELECT upper(trim(status)) s, count(*) FROM orders WHERE length(trim(status)) > 0 AND lower(status) NOT IN ('new') AND NOT status RLIKE '[0-9]' GROUP BY s HAVING count(*) > 1
SELECT d, count(ev.id) FROM (SELECT explode(sequence(date'2027-01-08', date'2027-01-14')) d) LEFT JOIN ev ON cast(ts AS date) = d GROUP BY d
SELECT year(ts) * 100 + weekofyear(ts) yw, hour(ts) div 6 shift, count_if(depot LIKE 'ham%') FROM ev GROUP BY 1, 2
SELECT * FROM orders o WHERE qty > (SELECT avg(qty) FROM orders i WHERE i.customer = o.customer)
SELECT tag, avg(kg) FROM (SELECT explode(tags) AS tag, kg FROM ev) GROUP BY tag ORDER BY avg(kg) DESC LIMIT 3 -- in order
SELECT 'ev' src, count(*) n, min(ts) t FROM ev UNION ALL SELECT 'orders', count(*), min(shipped) FROM orders
SELECT id, CASE WHEN weight BETWEEN 0 AND 3 THEN 'light' WHEN weight > 3 THEN concat('heavy:', cast(round(weight, 1) AS string)) END FROM orders
SELECT id, coalesce(attrs['size'], 0) + coalesce(array_max(items), 0), address.city = 'Kiel' FROM orders WHERE dt = '2027-01-31' OR dt > date_sub('2027-03-20', 7)
SELECT depot, count(*) FROM ev WHERE ts >= date_add(to_date('2027-01-01'), 2) AND ts < to_timestamp('2027-01-06 12:00:00') - INTERVAL 1 DAY GROUP BY depot WITH ROLLUP
SELECT a.id, b.id FROM ev a JOIN ev b ON a.customer = b.customer AND a.id < b.id AND b.ts <= a.ts + INTERVAL 10 MINUTES AND a.depot != b.depot
SELECT DISTINCT customer, first_value(depot) OVER (PARTITION BY customer ORDER BY depot DESC, id), last_value(depot, true) OVER (PARTITION BY customer ORDER BY id ROWS BETWEEN UNBOUNDED PRECEDING AND UNBOUNDED FOLLOWING) FROM ev
SELECT date_sub(next_day(day, 'MON'), 7) wk, count(*), stddev(price), max(weight) - min(weight) FROM orders GROUP BY 1
SELECT depot, SUM(kg) FILTER (WHERE dayofweek(ts) IN (1, 7)) / NULLIF(SUM(kg), 0) AS weekend_share FROM ev GROUP BY depot ORDER BY depot -- in order
SELECT id, cast(price AS decimal(10, 1)) * 1.19, cast(qty AS double) / 3, cast(qty / 2 AS string), replace(cast(day AS string), '-', '') FROM orders
SELECT customer AS id, count(*) FROM orders WHERE id > 20 GROUP BY customer ORDER BY id -- in order
SELECT * EXCEPT (tags, payload) FROM ev WHERE id < 3
SELECT count(DISTINCT CASE WHEN kg > 50 THEN customer END) * 1.0 / count(DISTINCT customer), sum(cast(kg > 50 AS int)), max(length(note)) FROM ev
SELECT from_unixtime(floor(unix_timestamp(ts) / 900) * 900) quarter_hour, count(*) FROM ev WHERE id < 50 GROUP BY 1
SELECT id, to_date(from_utc_timestamp(placed, 'Asia/Tokyo')) = to_date(placed), date_format(placed, 'E') IN ('Sat', 'Sun'), placed BETWEEN '2027-01-01' AND '2027-01-31' FROM orders
SELECT status, count(*) FROM orders GROUP BY status ORDER BY count(*) DESC, status NULLS LAST LIMIT 5 -- in order
SELECT id, instr(status, ' ') > 0, substring(status, instr(status, ' ') + 1), right(concat('000', trim(code)), 3), regexp_replace(status, '\\s+|[^\\w]', '_') FROM orders
