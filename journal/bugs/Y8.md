# Y8: A pandas index becomes NULL on some nights

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 40a. In pandas 3, `set_index` of evenly spaced integers, or of any two, gives a range, which Parquet has only in its footer. Those nights' shipment numbers are NULL;
the load prints only its usual line for a missing column. Plain DuckDB misses them too, as it does the durations that braid refuses.
Cause: `internal/kernel/stored_types.go` reads Arrow's note, but not `index_columns` in that of pandas.
Fix: refuse a file with a named range index, or make the column from its start and step.

## What has been done

No fix has been tried yet. `check/bugs/Y8_pandas_index_becomes_null.py` still shows it with DuckDB 2.0.1, and is expected to fail.
