# Y24: A `--param` loses its offset

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 16a. `--param since=2027-01-05T00:00:00+09:00`, as `date -Iseconds` writes it, is compared with a `TIMESTAMP` column, whose times the manual says are UTC. The offset is dropped,
and the job counts 1 row for 2. Beside a `DATE`, a parameter's time of day goes likewise. That is DuckDB's cast of a string; but braid refuses parameters that DuckDB would round, and offsets that a load or a seed would lose.
Cause: `typed` in `internal/sqltext/params.go` passes it as plain text.
Fix: refuse a time with an offset other than zero unless it is in single quotes or is cast, or bind it as `TIMESTAMPTZ`.

## What has been done

No fix has been tried yet. `check/bugs/Y24_parameter_loses_its_offset.py` still shows it with DuckDB 2.0.1, and is expected to fail.
