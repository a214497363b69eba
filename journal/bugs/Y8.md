# Y8: A pandas index becomes NULL on some nights

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 40a. In pandas 3, `set_index` of evenly spaced integers, or of any two, gives a range, which Parquet has only in its footer. Those nights' shipment numbers are NULL;
the load prints only its usual line for a missing column. Plain DuckDB misses them too, as it does the durations that braid refuses.
Cause: `internal/kernel/stored_types.go` reads Arrow's note, but not `index_columns` in that of pandas.
Fix: refuse a file with a named range index, or make the column from its start and step.

## The fix

A Parquet file whose pandas note has a named range index is refused, unless the file or its folder has a column of that name. The message names `to_parquet(index=True)`.
Making the column from the range was rejected: the note survives when pyarrow sorts, filters or divides the rows, and the numbers would then go to the wrong ones.

## What it cost

Such a writer must be changed, or add `--trust-rows` to do without the column.

## The test

`TestALineThatLooksLikeNoRowIsRefusedUntilItIsTrusted` in `internal/run/load`, and the script in `check/bugs`.
