# Q5: `age(date)` in a time zone, and `count(t.*)` after a FULL JOIN

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answers, both small; plain use; promise 1a. `Q5_age_and_count_star_differ_from_duckdb.py`. Every run.

While the job's zone has another date than UTC, `age(born)` is a day off DuckDB's. `syntax/clock.go` `clocksOfOne` counts from the zone's midnight, which DuckDB does only for
a TIMESTAMPTZ. Braid's answer is arguably the better one. **Fix.** Follow the argument's type, or say so in docs/sql.md.

`count(t.*)` leaves out a row of only NULLs, which DuckDB counts over a table, as it does not over a view. `bind/opaque.go` `cut` gives it a view. **Fix.** Refuse it, as `rowid` is.

## What has been done

No fix has been tried yet. `check/bugs/Q5_age_and_count_star_differ_from_duckdb.py` still shows it with DuckDB 2.0.1, and is expected to fail.
