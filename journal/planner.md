# The planner: bind to an algebra, and give up in small pieces

**Problem.** DuckDB hands out a query's syntax tree, but unbound: `*`, aliases, GROUP BY ALL and macros are still to be
resolved. Braid must split almost any query, never change an answer, and plan several times in a job that should end in 2 s.

**Options.**

1. *Match patterns on the syntax tree and edit it.* Quick for a rollup. But every saving (a sieve, a sum below a join, one
   exchange for two steps) needs to know which column is which, and each pattern would work that out again.
2. *DuckDB's bound plan* (`json_serialize_plan`). Names and types come free. But nothing turns it back into SQL, and
   the unoptimized form that I tried had already made a correlated subquery into nested materialized CTEs with positional references.
3. *Braid's own binder,* from the tree to a small algebra in which every column has a unique name. DuckDB is asked for
   every type. Expressions are carried as text with holes, so the planner needs to understand only a few operators.

**Chosen: 3,** by reasoning; the others were not built. Its risk is to read a query otherwise than DuckDB does. Three
things contain that:

- The binder gives up on whatever it is not sure of, and only on the smallest query that can stand alone. That one runs
  unchanged at one reducer, and what is above and below it is still split.
- DuckDB binds the user's text first, which gives the output's names and types, and then every stage's SQL. If the types
  differ or a stage does not bind, the whole query runs at one reducer. The tests fail if that ever happens.
- Sizes steer choices and never answers, so the tests lie about sizes by factors up to 10^8 to reach every strategy with
  90-row tables.

**Planning again.** A stage is named by its SQL, so a later plan finds what an earlier one observed only by making the same
stage. `split.Stages` therefore retraces the job: it plans, learns what that plan's stages showed, and plans again until
there is nothing new. No state passes between plans but `Observed`. DuckDB's answers are memoized, since none can change.
`BenchmarkMake` (a join and a rollup; 1ce5128, on a machine at load 170): 33 ms for a new query, 0.7 ms to plan it again.

**A key is bound late.** An open stage's key can be shortened or reordered until it closes, because rows that were together
stay together. That one rule makes a join, a GROUP BY, a window and an ORDER BY on the same column one stage, with no
wishes passed down the tree.

**Averages.** `sum / count` in DOUBLE can differ from DuckDB's `avg` of integers, which divides in more precision. So the
sum and the count travel as plain columns, and the last step rebuilds DuckDB's own state from them and lets it divide.

## Checks

| What | Result |
|---|---|
| TPC-H and TPC-DS, scale factor 1, three sites with 60, 30 and 10% of every table, through the kernel (ed808db) | all 121 equal DuckDB row for row; none warns of one reducer |
| the same as lab scenarios on 6 nodes, by the judge (1ce5128) | `bad=0` for both: 22 jobs in 9.4 s, 99 in 55 s |
| random queries, data and placements: 12,650 at 3ebf438, 900 at ed808db and 6,500 at e268512 | 0 differences, apart from 1 in which DuckDB's optimizer failed (see below) |

## What went wrong

- Random queries found faults in DuckDB's optimizer, not in braid: two kinds of internal error, and a query with DISTINCT and QUALIFY
  over a LEFT JOIN that gives 13 rows optimized and 10 unoptimized (`-seed 140`, query 42). Braid gave 10. So the random test,
  and only it, asks DuckDB again without its optimizer when they differ, and logs each time that settles it. Such a fault could
  equally strike a stage's SQL.
- TPC-H 20 exchanged a sifted rollup, and then a later plan merged it into a join and exchanged it again. A stage that has
  started is now never given more work, after sifting as before it. At scale factor 1, 5 reduced stages in the 121 queries are
  still left out of the final plan. A trial join is meant to be; I did not look into the others.
- Warnings were given for joins of one-row totals (TPC-DS 61 and 88). They now need the rows to be many.
- A few lines of WITH can ask for 2^n copies of a table. Binding now stops after 3,000 steps and runs the query unsplit.

## What analysts write

Sixty-seven queries in the manner of reports and notebooks (cohorts, gaps and islands, running totals, percentiles, JSON, pivots) were added to
`testdata/cases.sql`. None gave a wrong answer or a needless failure, but 37 went through one reducer. The commonest are now split:

- *A correlated aggregate with an inequality* joins the inner rows to the distinct outer values, and groups by those.
- *SQL that the binder does not follow, but that takes one table row by row* (`* RENAME`, UNPIVOT, `json_each`, a filter with COLLATE), runs in the map.
- *`count(DISTINCT x)` under ROLLUP or CUBE* is exchanged by `x`. No two reducers share a value, so their counts add up in every set.
- *`sum(x) OVER ()`* is a total joined back. *A list of quantiles* and `WITHIN GROUP` are single quantiles, which can be bracketed.
- Joins of text with integers, UUIDs or dates; `unnest` with ORDINALITY or LEFT JOIN; a lateral `generate_series`.

[What is left](../docs/planner.md#what-goes-through-one-reducer) is marked `-- whole` in that file.

## A wrong answer, and a plan without end

A second 20,000 random queries (`2c3af94`, world 90319) gave 73 rows for 26. A join compared a `DECIMAL(9,2)` with a sum, which is a `DECIMAL(38,0)`.
Keys must have one type, and the planner asked DuckDB for it by way of `coalesce`. Where 38 digits cannot hold both, `coalesce` gives up the places, so 1.25
joined 1. A comparison keeps them.

The first fix made keys keep the places, and two of the cases written for it failed: under `IN (subquery)` DuckDB itself rounds. So the old code had been right there
by accident. `6995519` follows DuckDB in both. Then every pair among 26 kinds of number and instant was tried under `=` and `IN`, 218 queries, with no other difference.
The first 20,000 had not met this, which says how little such a count proves about rare pairs of types.

The next 20,000 (`85f9713`, worlds 91000 to 91401) had no difference, but query 21 of world 91231 never ended. With a join's hot keys taken out, the next most common
were 5% of what was left, so they were taken out too, and each round cost a map and two stages. Since `1fd6346` it is done once for a join.
After that, 20,000 more (`46aeb7d`, worlds 92000 to 92399) all ended and had no difference, but for one fault of DuckDB's own optimizer.

## Queries written against the code

Reading the planner line by line, and writing a query for each place where it assumed something, found far more than the last 60,000 random queries had.
About 1,000 queries took half an hour. Each finding is now in `testdata/cases.sql`.

| Assumed | A query for which it was false | Now |
|---|---|---|
| A WITH entry that is read twice needs no order | `WITH top AS (... ORDER BY n DESC) SELECT (FROM top LIMIT 1), ...`; `string_agg` over it | Each reader sorts it again, if anything depends on that |
| Nor do rows that meet a subquery, or DISTINCT ON | `SELECT DISTINCT ON (j) * FROM (... ORDER BY id DESC)` | They keep the order of their FROM |
| Only LIMIT picks rows by chance | A WITH entry with OFFSET, joined to itself, gave two sets of rows | It is computed once |
| Nobody sees a column's name before the output | UNPIVOT and `to_json` gave `sum_9` for `sum(k)`, `ID` for `id`, and the name of a view | Names are DuckDB's throughout |
| An operand can be written twice | `unnest(l) IN (subquery)` doubled its rows | Left to DuckDB |
| Equal values have the same partners | One month and 30 days were merged below a join that added them to dates | Rows are merged only if the join just compares such columns |
| Equal keys have equal hashes | A sieve dropped VARIANT keys | They are not sifted |
| `+` gives NULL for NULL | It joins lists too, so a LEFT JOIN was wrongly made an inner one | Not assumed |
| A FILTER is true or false | `count(DISTINCT k) FILTER (j) OVER ()` counted a value for each number `j` | Cast to BOOLEAN |
| A constant or a subquery is no key of ROLLUP | It stayed where DuckDB gives NULL | Left to DuckDB |
| A name that is not found is not there | `EXCLUDE ("max(id)")`; a member named by `unnest`; `b.k` with both a table and a struct `b` | Left to DuckDB |

Four more were refused or failed for no reason: GROUP BY a subquery that the select list repeats, `main.t.x`, LEFT JOIN `unnest` of an array, and a struct's field named NULL.

**A wrong guess.** I expected types to be the weak place. 38 kinds of value in 16 roles (`types_test.go` keeps most) found only the VARIANT, and that only once I had read why it should fail.
Names and order were the weak places, and the generator varies neither.

**Left.** Where DuckDB disagrees with itself, braid may too: `text > ANY (SELECT an ENUM)`, and a join on UNIONs whose member is NULL.
A column that reads the clock and has no alias is misnamed under UNPIVOT.


## Queries written as analysts would

Next came 480 queries from the other side: sessions, funnels, cohorts, ASOF prices, JSON, lists and statistics, over five tables with 16 types, NULLs,
a hot key, empty sites and an empty table. Each ran at two pretended sizes. The first 280, which were plain analysts' SQL, gave no wrong row; the rest were aimed at the changes below.

**Three wrong answers,** all rare and older than those changes. `SELECT *, k AS key` gives braid one column with two names, and DuckDB two columns. So with `GROUP BY key`, `HAVING k > 3` read the column
where DuckDB reads the alias `sum(k) AS k`; and under `ROLLUP (j, same + 1)`, `j + 1` was taken for the key. So was `month(day)`, with `d AS day`,
for a key `month(d)`. All are now left to DuckDB.

Three differences were not braid's: the tests' own Parquet
source turns 36 hours into a day and 12; DuckDB has no fixed answer for a correlated `LIMIT 1` over a sorted WITH entry; and a subquery's order does not hold through a join.

But common shapes sent whole tables to one reducer. These are now split, and kept in `testdata/cases.sql`:

| Shape | Why it was not | Now |
|---|---|---|
| `doc->'a'->>'b'`, so most paths into JSON | DuckDB parses it as `doc->('a'->>'b')` and mends that only for the operator; braid wrote a call | `->>` stays an operator |
| `sum(x) / (SELECT sum(x) ...)` under GROUP BY ALL | Any subquery might have been a key | An item with an aggregate is none |
| `FROM t, unnest(l) x` | Only `x(item)` was followed | Both are |
| A calendar from `(SELECT min(day) ...)` | A table function read a table | It is an `unnest` above scalar subqueries |
| LATERAL for the latest rows, for aggregates, or to name expressions | Not followed | It is untied as a scalar subquery is (`bind/lateral.go`) |
| `max(COLUMNS(...))` | Not followed | Written out for each column (`bind/columns.go`) |

**A wrong guess.** I took COLUMNS to repeat its item wherever it stands. In a FILTER it is one AND of all the columns, so there, and in an ORDER BY, it is left to DuckDB.

**Left.** `bitstring_agg` without bounds fails, as DuckDB takes them from statistics that exchanged rows lack. `rowid`, SUMMARIZE, `FROM histogram(...)` and a PIVOT without IN
are refused. Still at one reducer: PIVOT, `json_each` or a subquery over `unnest` under an aggregate, and a few buckets or days LEFT JOINed to a large table by a range alone.

## TPC-DS 64 filled the disk

At `7ac5cb8`, `go test ./internal/plan -run 'TPC' -tpc 0.1` passed all but `TestTPCDS/q64`. One of its tasks spilled for three minutes, until about 40 GB of disk were full. It gave
an error and no wrong row. At `a7dfca9`, before the tidying, the same query at that scale had not ended after 50 s, and had spilled nothing yet; so it may be old.
The task's DuckDB was reordering the joins without statistics, and [no longer does](join-order.md).
