# Python functions in SQL

**Problem.** Fraud jobs score rows with a model. A program could do that only after copying the day to a second site: 9.5 MB on the links, where the same rule in SQL sent 4.9 kB. A 30 MB model was refused.
[Environments](environments.md) has how the model gets to the nodes.

## How a call reaches a task

| Option | Why not, or why |
|---|---|
| A table of functions beside the SQL, in the query, the stage and each recipe | Everything that is named by its SQL (stages, slices, shared maps, the planner's cache) would have to remember it. One that forgot would reuse a replaced function's results. Not built |
| The code in the function's name | DuckDB's "did you mean" and `duckdb_functions()` would show one user's code to the next user of that instance. Not built |
| **The code and the environment's id as the call's first argument** | Chosen. Replacing either changes the SQL, and so every name. It costs a limit of 32 KiB on the code, and `explain` must put the names back |

DuckDB's C interface fixes a scalar function's type when it is registered. So the result's type is in the name, and an instance registers each name when it first sees it.
A function is a kind of macro in the ledger, which gave it schemas, owners, `OR REPLACE`, views, the check at submission and the refusal of a stale retry for nothing.

## One value for each row

Rule 4 already keeps two runs of a map apart. But braid had no function that varies, so much else assumed that an expression can be computed twice:

| Where | What would have happened | Remedy |
|---|---|---|
| A filter moves through a select list, or is tried early and late | `WHERE r > 0.5` passes rows whose `r` is 0.1 | To the rules a call `Raises`, and a pass makes it a column |
| An alias, `avg`, or `CASE f(x) WHEN` repeats a call | The same, at twice the CPU | That pass shares equal calls |
| A semi-join filter, a threshold or a shared scan reads a flow twice | Keys of one run filter rows of another | The finished plan's calls are counted. If it has too many, it is made again with the values kept as a stage's output |
| Sums of floats are left out of fingerprints | Two runs look alike | Not above a function that may vary |
| A packed part is rebuilt by reducing again | The rebuilt part differs | Not if the reduce calls Python, and never from a copy that Python maps |
| `DELETE ... WHERE f(day)` deletes whole partitions; a MERGE's `ON` is joined twice | Too many rows go | Rows go one by one; that MERGE is refused |
| A MERGE's one-join form repeats each condition for every column | **Found by hand, after the first landing:** 12,524 of 25,124 updated rows got another clause's NULL | Such a MERGE takes two joins |
| Slices and shared maps | Yesterday's values of a function that reads the clock | Only with `DETERMINISTIC`. Spark assumes that by default, but braid cannot tell |

Counting calls in the finished plan was chosen over teaching each rule, since a rule that is added later is covered too. `TestNoRuleRepeatsACallOfPython` runs every rule's example over tables whose numbers come from a function, and six of them fail without the count.
A cache of values by their arguments was rejected unbuilt: it does not reach across stages, and would hash every row.

The price is that a filter which calls Python is not pushed below a join. Pushing it once, as Spark does, would show it rows that the join drops, and braid promises that those cannot fail a query.

## Interpreters

A process serves one job. One for each function would load a model less often, but a function could then remember a restricted table's rows and return them in another user's job.
So each job pays for its imports once on each slot that it uses. A slot keeps other jobs' idle interpreters while they fit in a quarter of its memory, and for 30 s.

Batches cross a pipe as Arrow messages. The answer is decoded under the kernel's own schema and validated in full, since DuckDB reads it outside the sandbox.
A batch of 2,048 rows costs about 190 µs on a machine at a load of 150: 70 in Python and 120 in the kernel, with no symbol above 3% in `perf`. Blocking reads in place of Go's poller changed nothing (181 to 199 µs against 188 to 203), and were dropped.

**Wrong guess: that DuckDB's chunks are full.** After a filter that passes 1% of the rows it called the handler with 20 at a time, and a model costs nearly as much for 20 rows as for 2,048. With 4 million rows in plain DuckDB:

| Between the filter and the call | Rows in a call, at 1% | CPU if all rows pass |
|---|---|---|
| Nothing, or a materialized CTE | 20 | 0.52 s |
| A positional join with an empty table | 20, since it becomes a scan | 0.49 s |
| **The same, over `OFFSET 0`** | 2,005 | 0.67 s |
| `ntile(1) OVER ()` | 2,005 | 0.74 s |
| A sort by row number | 2,005 | 0.94 s |
| `count(*) OVER ()` | 2,005 | 1.11 s |

A call inside a `CASE` still gets only the rows of its branch.

## The targets

A scored rollup was to send at most 1.1 times its SQL twin's bytes. Its CPU was to be at most 1.5 times that of one Python process over the same batches, plus the scan, for which the twin's CPU stands.
`bench/scored.py` ran three sites of one slot, with 60%, 30% and 10% of the rows, and checked each count of suspects against that process. The machine was crowded, at a load of 75 to 200, so the seconds are rough.

| Function | Rows | CPU | One process | Twin | CPU ratio | Bytes ratio |
|---|---|---|---|---|---|---|
| 50 boosted trees | 10 M | 42.0 and 40.5 s | 32.8 and 30.4 s | 0.8 and 1.2 s | 1.25 and 1.28 | 0.96 |
| Logistic regression | 40 M | 22.8 and 22.9 s | 8.9 and 9.2 s | 2.8 s | **1.95 and 1.91** | 0.94 |
| Two calls of `pyarrow.compute` | 40 M | 15.7 and 15.3 s | 5.0 and 5.2 s | 2.9 and 3.1 s | **1.99 and 1.84** | 0.97 |
| A lookup in a table of 500 MB | 20 M | 7.0 s | 1.2 s | 1.6 s | **2.47** | 1.00 |

The last row is from a first run, in which the trees' ratio was 0.66, which can only be the load's doing, and the next two rows' were 2.04 and 2.03.

**The bytes are met, and the CPU only by a model that costs milliseconds for a batch.** Cheaper functions miss for two reasons. Three processes import and load where the baseline has one.
And in these runs each batch cost about 400 µs more than the baseline's, starts included, which is more than those functions cost themselves. The profile is flat, so the remedy is larger batches.

The environment with the 500 MB table had 636 MB. Building it and copying it to three sites over 400 Mbps took 36 and 51 s. The first job then spent 25 and 36 s of CPU, over the three nodes, mostly to unpack it.

## A second try at the CPU

The target is still missed. One waste was found: whenever a handler gives pyarrow a Python number, that tries to import `dateutil`, and searches the environment for it in vain. That took 85 of a conversion's 101 µs. The runner now marks it as missing once.

These are from `bench/scored.py --rows 20000000 --seed 7`, two rounds of each build, the new one first, on four cores of a busy machine. Every count of suspects was right. The one process does not have that mark, and is quicker here than in the table above.

| Function | CPU before | CPU after | Ratio before | Ratio after |
|---|---|---|---|---|
| Two calls of `pyarrow.compute` | 9.7 and 9.5 s | 7.4 and 7.3 s | 3.9 and 3.7 | **3.1 and 3.0** |
| Logistic regression | 14.3 and 16.0 s | 14.7 and 14.2 s | 2.1 and 2.3 | **2.2 and 2.1** |

The rest is the change of process for every 2,048 rows. In a loop of its own, Python reads a batch and writes its answer in 19 µs, and runs that function in about 100. In turns with the kernel it took 230 to 300 µs, and the kernel 200.
Cold caches are the likely cause, but no counter was read. Blocking pipes changed nothing again, and nor did keeping both processes on one core.

So only larger batches can help. A design that needs no table function: one scalar function hands rows to a buffer and returns their numbers, a positional join holds the rows back, and a second function looks up their values.
It was not built, since it changes the planner and keeps a whole task's values in memory. The imports for each process were left too, since sharing an interpreter between jobs would let one job see another's rows.

## Not done

- **Larger batches.** They would spread both the 190 µs and a model's own cost for each call, which is most of scikit-learn's at 2,048 rows. A scalar function cannot see ahead, so this needs a table function that reads the rest of the query.
- **Forking from a loaded interpreter,** which would spare each job its imports and share a model's pages between slots. Each fork would need a sandbox of its own.
- No test has real nodes make and read slices of a deterministic function, or read a copy through one. Only the recipes are tested.
- Idle interpreters are not counted against the memory of a task that calls no Python.
- `TRY` cannot catch a function's error: DuckDB refuses it around a volatile function.
- Within one job a function can carry a value from one call to another, which residency does not trace. Nor does it trace what a filter reveals.
