# A strict binder, and mutated queries

**Conclusion.** The binder compares each query block with a list of the shapes of DuckDB's tree that it knows (`bind/shapes.go`), and leaves any
other block to DuckDB whole. An order that no ORDER BY could restate is written into the rows as a number (`bind/order.go`). A fuzzer mutates
hand-written queries, and excuses a difference only if DuckDB itself differs in the same respect. No TPC or benchmark query goes through one reducer,
and a test says so. Of 22,465 mutated queries on fresh seeds, 20,978 equalled DuckDB and [six showed wrong answers](#a-second-twenty-thousand),
which are fixed. Each long run has found something, so expect rare ones to remain.

## The problem

Five short queries gave wrong answers at 36a4672, after 60,000 generated ones had given none. The generator writes what its author thought of,
and so did the binder's author. The binder also read only the fields of the tree that it knew, so it passed over the rest in silence.

| Query | Cause | Now |
|---|---|---|
| `row_number() OVER ()` in a WITH entry that is read twice | An order was tracked as the terms of a sort, and nothing but filters and select lists passed them on | Rows are numbered after such a step |
| `GROUP BY unnest(['x', 'y'])` | An expression that reads no column counted as a constant, so the select list unnested again | An unnest is never a constant |
| `GROUPING()` | No arguments meant no bits; DuckDB means all keys | As DuckDB |
| `GROUP BY ALL HAVING id % 2 > 0` | DuckDB adds each column that HAVING reads to the keys | As DuckDB, and still split |
| `a JOIN m USING (k) FULL JOIN z USING (k)` | DuckDB coalesces every table of the chain, not the last two sides | As DuckDB, and still split |

Only the third is what a list of shapes might have caught. The list is there for the next DuckDB, and for syntax that nobody has looked at (NEAREST joins
were one). The other four are matters of meaning, and only comparing with DuckDB finds those.

## Keeping an order

| Option | Why not, or why |
|---|---|
| Sort again by the subquery's terms after each step | With ties, `row_number() OVER ()` would come out as 2, 1, 3, and the items of two lists would be mixed. After a step that is not split the terms may be gone |
| Number the rows with a window at one reducer | Written first, and it passed the cases. But `unnest` under a LIMIT then sent a whole table to one reducer, and the rewriter needed a second pass to find unused numbers. Replaced before it was committed |
| Order items by their subscript | Mixes the lists of one group: 2, 2, 1, 1 where DuckDB can only give 2, 1, 2, 1 |
| **Each task numbers its own rows, in a range of its own** (17694af) | An ordinary computed column, so it is pruned when nothing reads it, and no rows move for it |

The last also keeps `list(x)` over `unnest` in order, which the documents had excused. Its price is that two tasks number one row differently. So a join
does not treat hot keys apart while it carries such a number. I had noted that risk and thought that no plan met it; the fuzzer met it once in 3,774 queries.

## The fuzzer

It starts from the queries of `testdata/cases.sql` and `testdata/seeds.sql`, and makes one to four changes to DuckDB's tree of one, each of which DuckDB must
bind. It compares names, types, the number of rows, and the rows and each column both as a multiset and in order.

Many mutants have several right answers. Skipping every query with a LIMIT or a `list` would hide exactly the bugs of order. Permuting the tables is not enough
either: DuckDB's windows, joins and groups give rows an order of their own, which no permutation changes and braid does not promise. So a second rewrite
(`shuffle_test.go`) shuffles rows wherever `docs/sql.md` promises no order, and nowhere else. A difference stands unless one of 400 such runs, half of them
without the optimizer, differs from DuckDB's first answer in the same respect. A failure stands unless DuckDB fails in the same way on these or on fuller tables.

The machine was shared. Four cores of it check about 900 queries a minute.

| Code | Worlds | Distinct queries | Result |
|---|---|---|---|
| Before any fix, with seeds that held none of the five | 100 to 139 | 3,673 | Found the first four causes. Most of its 53 reports were other bugs, or faults of the young oracle |
| The five fixes taken out again, same seeds, after adding a mutation that chains USING | 600 to 639 | 3,749 | Found all but `GROUPING()`, which needs one rare deletion |
| a859d95 | from 4000 and from 4125, stopped after about 80 each | 15,293 | 14,263 equal; 992 with several right answers, and equal in all that is fixed; 31 failed as DuckDB does on other rows; 7 reported |

Those 7 were at first judged harmless by reading alone. That is superseded by what follows.

## Twenty thousand

    go test ./internal/plan -run Mutated -seed 8000 -worlds 220 -timeout 0 -v

| Code | Worlds | Distinct queries | Equal | Several right answers | Failed as DuckDB can | Refused, as documented | Reported |
|---|---|---|---|---|---|---|---|
| b02c717 | 4000 to 4081, 4125 to 4206 | 7,691 and 7,688 | 14,407 | 930 | 37 | | 5 |
| 2c7250b, with [named rules](planner-rules.md) | 8000 to 8219 | 20,477 | 19,050 | 1,358 | 50 | 16 | 3 |

The second run took 25 minutes on four shared cores, and by its 3 reports it failed. All three were gaps in the oracle. After they were mended, their three worlds
(8095, 8120, 8155) were run again on the same planner and reported nothing; the other 217 were not, as the mending only adds to what DuckDB is asked.
The first run did not bring back all of the earlier 7: the one with EXCEPT ALL did not recur.

The oracle never excuses a difference by its kind. In each case it now gets DuckDB itself to give another answer, or the same error.
`TestOracleExcusesOnlyWhatIsOpen` has queries that must be excused, and close ones that must not.

| Report | Whose fault | Now |
|---|---|---|
| Ties in the ORDER BY of `ntile`; ties under a frame of ROWS (8120) | oracle: DuckDB's own sorts undid the shuffle | The window's order gets a random last term |
| OFFSET over grouping sets dropped two rows with one key | oracle: an even shuffle hardly ever does | Rows are also shuffled in clusters of equal values |
| The order of a UNION ALL of two ordered unions (8155) | oracle: it did not shuffle the result | The whole result is shuffled too |
| A bad cast in a correlated aggregate, for a key that no row asks about | oracle: `docs/sql.md` allows it | DuckDB must give the same message without the correlation |
| A bad cast in one part of an AND, which DuckDB never reached | oracle; the documents now say that those parts run in any order | The same message, with that part tried first |
| A bad cast in a join's key, whose other input is empty unless ids repeat (8095) | oracle | The same message, on tables with every row twice |
| `struct_pack(GROUPING(k))` was refused with a cryptic reason. Trying its relatives showed a **wrong answer**: `to_json(struct_pack(j % 2))` over that key had another field name than DuckDB's | braid | Refused, with the remedy `name := value`. DuckDB's name is `(memory.main.t.j % 2)`, after its database, so no one name is right |
| An output with a UNION within a UNION was written, but could not be read (in a short run from seed 6000) | braid, by way of DuckDB's Parquet reader | Refused at submission, with a remedy |

`(SELECT ... LIMIT n) ORDER BY expr` now works for any expression, unless one more column would change the bracketed query, as under DISTINCT.
A fresh run may still report about one query in 7,000 that the oracle cannot decide.

## A second twenty thousand

`go test ./internal/plan -run Mutated -seed 9000 -worlds 240 -timeout 0 -v` at `19e8598`: of 22,465 queries, 20,978 were equal, 1,403 had several right answers, 58 failed as DuckDB can,
16 were refused as documented, and 10 were reported. The first twenty thousand had suggested that only the oracle's gaps were left. That was wrong.

| Seeds | Whose fault | Cause | Fix |
|---|---|---|---|
| 9068, 9216 | braid's, by way of DuckDB | DuckDB drops a bare LIMIT when its statistics say, wrongly, that the input is no longer. A reducer's few rows bring that about | `OFFSET 0` after each, in split steps (`861f3d3`) and the others (`ef6cca0`) |
| 9000, 9021 | braid's | -0.0 became 0.0 inside a list from a scalar subquery | `e9aa25a` |
| 9172 | braid's, by way of DuckDB | The same through a filter on `row_number` | That optimizer is off where floats pass, which makes the operator about five times slower (`eea2d17`). Since seed 9773, also in a step that is not split |
| 9016 | braid's | `alias()` showed the name that the planner gives to an unnamed column | Refused, with a remedy (`37ce96b`) |
| 9028, 9043 | the oracle's | It could not vary an order that nothing promises | `dd58d44` |
| 9010, 9099 | the oracle's | A cast that fails in DuckDB too, once rows reach it | `e8fd4c4`, `eea2d17` |

After those fixes, 6,010 more at `ef6cca0` (16 worlds from each of the seeds 9300, 9320, 9360 and 9380) gave three reports. Seeds 9313 and 9366 have ties in a window's order and a `first` without one,
and equal DuckDB once the order is given. Seed 9303 fails on a cast below an anti join, which by reading is the case of 9099. The oracle decides all three now: it varies
ties in a window function's own ORDER BY and for `nth_value`, and tries an uncorrelated subquery by itself, which was the true cause of 9303.

Seeds 9700 to 9819 gave three more. One was a wrong answer: the zero of 9172 in a step that is not split (9773). Two are jobs that fail on a bad cast where DuckDB answers, and are not fixed:
braid joins a WHERE to that of a subquery below it (9719), and it tries the outer side of an IN although the subquery's WHERE is NULL (9775).

## What else was found

| By | Query | Now |
|---|---|---|
| mutation | `ASOF JOIN ... USING (j, id, id)` compared `id` for equality too | Names count once |
| mutation | `quantile_disc(x, [0, -1])`: one negative fraction turns the whole list round | Such a list is not taken apart |
| mutation | `struct_pack(max(x))`, and `struct_pack(J)` under `GROUP BY j`, named the field otherwise | Left to DuckDB |
| mutation | An unnest with a subquery in it, in the select list and in GROUP BY | Left to DuckDB |
| mutation | An aggregate of the outer row in a subquery's WHERE made the planner panic | Left to DuckDB |
| mutation | `k <> ANY (SELECT a JSON)` failed on a cast | Left to DuckDB |
| mutation | Repeated names from an unsplit subquery were made unique before `q(x)` was applied, not after | DuckDB is asked for them as they are |
| mutation | An unsplit `IN` lost its subquery's order, because the task's DuckDB swapped the join's sides | The task is told not to |
| mutation | A filter that became constant below a select list failed, though there were no rows | It stays above |
| mutation | DuckDB has an internal error in `join_elimination` if `join_order` is off. I first blamed correlated subqueries, and met it again without one | Both are off |
| mutation | My own numbering gave `row_number(ORDER BY x) OVER (...)` an ORDER BY, and so another frame | Not for those |
| mutation | A name that a FULL JOIN merges was spelled in another case | As DuckDB |
| hand | `ORDER BY COLUMNS(* REPLACE ...)` passed for ORDER BY ALL | Left to DuckDB |
| hand | Grouping sets find a key by its spelling: `ARRAY[j]` is not `[j]`, nor `main.f(x)` `f(x)`, nor `lambda x` `lambda y` | Spellings are kept apart |
| hand | `(SELECT ... LIMIT 5) ORDER BY x` was refused, as DuckDB prints it without the brackets | Rewritten as a subquery |

**Wrong guesses.** I expected the list of shapes to be the main defence; it caught none of these. I also expected the fuzzer to make reading unnecessary. After it had nearly run
dry, 300 queries written against the code found the last three rows above, because a mutant is printed by DuckDB and so has only one spelling. Those queries are seeds now.

**Left.** The fuzzer cannot judge the order within a window's partition, since DuckDB's sort by partition is not stable (16 of 210 rows moved in one trial); cases cover that.
Tables have at most 90 rows, and the planner is only told that they are large. A reference to `unnamed_subquery` makes the whole query run unsplit.

## After the review's fixes

Those changed the planner in many places, so the fuzzer ran again: 13,911 queries in 148 worlds. Seeds 20000 to 20095 ran before the fixes of [M3](bugs/M3.md), [M7](bugs/M7.md) and [M8](bugs/M8.md), and
20096 to 20123 and 21000 to 21023 after them. It reported three.

- Two, with seeds 20003 and 20104, were one wrong answer, which is fixed: [M154](bugs/M154.md).
- Seed 20034 joins on text against a number, and fails on a row that a later join would have dropped. docs/sql.md allows that of a join's key. The oracle has no excuse for it, so that seed still reports it.

Seed 20034's cast is in the first join as written, and DuckDB too fails that join on other rows.

A last run had 19,871 queries in 211 worlds, while the fixes [M255](bugs/M255.md) to [M257](bugs/M257.md) were made: seeds 30000 to 30076, 31000 to 31049, 32000 to 32042, 33000 to 33021 and 34000 to 34018.
Of those, 18,628 were equal, 1,167 had several right answers, 50 failed as DuckDB can, and 22 were refused as documented. It reported four, of which none is a wrong answer. The last three seeds still report theirs.

- Seed 31013 failed within `try()`, which is fixed: [M256](bugs/M256.md).
- Seed 33006 gathers a `list` without ORDER BY from a RIGHT JOIN's unmatched rows. Their order is open, and the oracle did not vary it.
- Seeds 32026 and 34017 fail where DuckDB answers, and are not fixed. Each has a cast that fails on every value, and that DuckDB never computes: a number to a struct in a subquery under `typeof`,
  and the constant `'k'::DOUBLE` in a filter above a join that keeps no row.

The same 600 rows were also attached as partitioned Parquet, as a Delta table and as an Iceberg table, at three sites. They had NaN, NULLs, text longer than a bound keeps, fractions of a millisecond across a change of the clocks, and partition
values that need escapes. Each got 32 queries, of filters at the edges of their statistics, joins, windows and set operations. All 96 answers equalled DuckDB's.

## Casts that DuckDB never computes

An independent reader replayed seeds 20034, 32026 and 34017, which still report theirs, and judged them by docs/sql.md as it was at 99beb76. That says that a bad cast "fails the job if the expression is tried on it", and that braid
"may try a filter before or after a join". None of the three is a broken promise, and each is an error and not a wrong answer.

- In 20034 the cast is in the condition of the first join as written, and braid tries it on that join's rows. DuckDB is spared by a filter of the second join that it happens to try first.
- In 32026 the cast is in the WHERE of a correlated `count(*)`, which the query as written computes for each row. DuckDB is spared because `typeof` needs no value. The document also allows a correlated aggregate for all keys.
- In 34017 a filter reads a column that has `'k'::DOUBLE` in it, and braid tries the filter before a join that keeps no row. That is the very case that the document allows. The fix of [B11](bugs/B11.md) has since promised more,
  but not of constants, which fail on any row at all; docs/sql.md now says so.

## A third twenty thousand

`go test ./internal/plan -run Mutated -seed 41000 -worlds 220 -timeout 0 -v` at `c0ecb245`: of 20,381 queries, 18,936 were equal, 1,372 had several right answers, 40 failed as DuckDB can, 29 were refused, and four differed.

- Seeds 41204 and 41085 were [M790](bugs/M790.md) and [M791](bugs/M791.md), which are fixed.
- Seed 41211 groups by a `DOUBLE` that is `0.0` in some rows and `-0.0` in others, and prints it inside JSON. DuckDB itself gives whichever it meets first, so both answers are right. The comparison does not look inside text for that.
- Seed 41011 has `FROM t1, (SELECT max(m) FROM t2 WHERE (id < 0) = t1.m ORDER BY ALL)`. Braid gives a row for each of the 90 in `t1`, and so does DuckDB without the `ORDER BY`. With it DuckDB gives eight.
  Sorting one row cannot remove it, so that is DuckDB's mistake, and braid does not copy it.
