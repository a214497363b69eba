# Q11: DISTINCT over an unnested struct drops rows

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use; promise 1. `Q11_distinct_over_an_unnested_struct_drops_rows.py`.

`SELECT DISTINCT unnest(place)` gives 2 rows for 10. Every run.

**Cause.** The step is not split, and DuckDB compares only the first field (upstream 1806fd54440). **2.0.1 lacks the fix.** **Fix.** Write `SELECT DISTINCT * FROM (SELECT unnest(...))`, which is right, or refuse.

## What has been done

No fix has been tried yet. `check/bugs/Q11_distinct_over_an_unnested_struct_drops_rows.py` still shows it with DuckDB 2.0.1, and is expected to fail.
