# V10: The parts of one download differ in a column's type

Kind: other promise
Status: open

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise: 1a. 2 of 2 runs.

An output sorted by a `HUGEINT` of up to 39 digits downloads as 19 parts with `DECIMAL(38,0)` and 14 with `VARCHAR`. DuckDB fails on the folder with a conversion error. Braid's own queries on such an output were right.

Cause: `exactly` in kernel/publish.go chooses the stored type for each part alone.
Fix: choose once for the output, by having parts published again as text once any needs it; or fail the job, and advise a cast.

## What has been done

No fix has been tried yet. `check/bugs/V10_parts_of_one_download_differ_in_type.py` still shows it with DuckDB 2.0.1, and is expected to fail.
