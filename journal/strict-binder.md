# A strict binder, and mutated queries

**Conclusion.** The binder compares each query block with a list of the shapes of DuckDB's tree that it knows (`bind/shapes.go`), and leaves any
other block to DuckDB whole. An order that no ORDER BY could restate is written into the rows as a number (`bind/order.go`). A fuzzer mutates
hand-written queries, and excuses a difference only if DuckDB itself differs in the same respect. No TPC or benchmark query goes through one reducer,
and a test says so.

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
| a859d95, the last change to the planner | from 4000 and from 4125, stopped after about 80 each | 15,293 | 14,263 equal; 992 with several right answers, and equal in all that is fixed; 31 failed as DuckDB does on other rows; 7 reported |

The goal of 20,000 on the last code was not reached: each of the two runs before it was ended by one more fix. I read the 7. Three fail on a bad cast that DuckDB happens not to try,
as `docs/sql.md` allows. Four depend on an order that the query leaves open (ties in `ntile`, the rows of grouping sets, those of EXCEPT ALL) and that the oracle failed to
shuffle. So a long run still reports about one query in 2,000, and someone must read it.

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
`struct_pack(t.j % 2)` over a grouping key is refused, since DuckDB names the field after the table's catalog.
