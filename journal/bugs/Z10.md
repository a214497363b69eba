# Z10: `--replace` does not list a waiting job that is bound to the old rows

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester who followed up earlier leads found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use. Promise 17b.

`invoice` reads the output of `rollup`, and waits for a seal. A replacement under `rollup` lists only `rollup`, which is run again. `invoice` then finishes on the old output, with 11 for 1010. `get`, `status` and `braid sql` warn of it afterwards; `wait` and Postgres clients do not. Seen 3 of 3 times.

Cause: `Service.readers` in service/loads.go passes over jobs that are neither finished nor running, though `Inputs` is fixed at submission. Fix: go by `givesRows`. Elsewhere: pgwire never looks at `ReplacedInput`, so no Postgres reader of an outdated output is told.

## What has been done

No fix has been tried yet. `check/bugs/Z10_replace_does_not_list_a_waiting_reader.py` still shows it with DuckDB 2.0.1, and is expected to fail.
