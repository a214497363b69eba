# Q22: With DuckDB 2.0.1, a filter on the year of a nanosecond time keeps no rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found the fault in DuckDB 2.0.1 alone, and wrote a script to guard the move to that release. `date_part` of a `TIMESTAMP_NS` works out its bounds as if the values were microseconds, so DuckDB concludes that every year is about 56,000.

The script was right with 2.0.1 and no guard, and the first guess was that some other change had mended it. None had. Loaded files are read with a schema, and DuckDB's reader then gives no bounds.
Files of Iceberg and Delta tables are read without one, and lost every row in a task. On a real cluster, so did a `CASE` of constants.

## The fix

A task whose SQL calls `date_part` runs without the optimizer `statistics_propagation`, and so does every session, since those prune splits. Queries without tables were missed, as [M2420](M2420.md) (`kernel/optimizers.go`).
Rewriting the call was rejected: `year(ts)` rounds to microseconds first, and any other form would hide the date from the rules for waiting.

DuckDB also uses those bounds for a filter that it pushes into a scan. It pushes none that may fail through a projection, and the planner always writes one above a scan. The test has that shape.

## What it cost

Such a task loses the simplifications that bounds allow. On loaded files that is [within the noise](../cost-of-format-9.md). Iceberg and Delta tables were not timed.

## The test

`TestAFilterOnAPartOfANanosecondTimeKeepsItsRows` and `TestASessionKeepsTheRowsOfAPartOfANanosecondTime` in `internal/kernel` counted 0 rows in all five cases without the fix.
`TestDuckDBStillBoundsAPartOfANanosecondTimeWrongly` fails once a new DuckDB makes the guard needless.
