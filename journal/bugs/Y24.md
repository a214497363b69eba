# Y24: A `--param` loses its offset

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 16a. `--param since=2027-01-05T00:00:00+09:00`, as `date -Iseconds` writes it, is compared with a `TIMESTAMP` column, whose times the manual says are UTC. The offset is dropped,
and the job counts 1 row for 2. Beside a `DATE`, a parameter's time of day goes likewise. That is DuckDB's cast of a string; but braid refuses parameters that DuckDB would round, and offsets that a load or a seed would lose.
Cause: `typed` in `internal/sqltext/params.go` passes it as plain text.
Fix: refuse a time with an offset other than zero unless it is in single quotes or is cast, or bind it as `TIMESTAMPTZ`.

## The fix

A time with an offset other than zero, or with any word after it but UTC, is refused unless the SQL casts it to `TIMESTAMPTZ` or the value is in single quotes.
Binding it as a `TIMESTAMPTZ` was rejected: `day = $since` would then match nothing, in silence. A time of day beside a `DATE` is still dropped, as in Postgres.

## What it cost

A job that compared such a parameter with a `TIMESTAMPTZ` was right, and now needs the cast. The command has no types to tell that by.

## The test

`check/bugs/Y24_parameter_loses_its_offset.py`, which shows the bug without the fix. `TestAValueIsRefusedWhereItWouldLoseItsMeaning` has more forms.
