# Q5: `age(date)` in a time zone, and `count(t.*)` after a FULL JOIN

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answers, both small; plain use; promise 1a. `Q5_age_and_count_star_differ_from_duckdb.py`. Every run.

While the job's zone has another date than UTC, `age(born)` is a day off DuckDB's. `syntax/clock.go` `clocksOfOne` counts from the zone's midnight, which DuckDB does only for
a TIMESTAMPTZ. Braid's answer is arguably the better one. **Fix.** Follow the argument's type, or say so in docs/sql.md.

`count(t.*)` leaves out a row of only NULLs, which DuckDB counts over a table, as it does not over a view. `bind/opaque.go` `cut` gives it a view. **Fix.** Refuse it, as `rowid` is.

## The fix

`age(x)` follows its argument's type, as DuckDB does: a `TIMESTAMPTZ` counts from the zone's midnight, and any other value from today's date in UTC.
Postgres would count both from the zone's date, but braid promises DuckDB's dialect, and DuckDB's source shows that it means this. `age(current_date, x)` counts from the zone's date.

After a join, `count(t.*)` counts a column that is added to `t` (`workaround/count.go`). So it is also right over a view or a subquery, where DuckDB is not.

## What it cost

`count(t.*)` after a join is refused beside `COLUMNS('pattern')` or the bare name `t`, which would show the added column.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `count-of-null-rows`. `check/bugs/Q5_age_and_count_star_differ_from_duckdb.py` shows the bug on real processes without the fix.
