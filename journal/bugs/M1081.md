# M1081: Some of dbt's cross-database macros give wrong values, or fail

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A review against dbt's own definitions found that `dbt.datediff` by week gave 0 from a Friday to the next Tuesday. dbt counts the boundaries between weeks, and DuckDB's `date_diff` counts whole weeks.
The adapter had overridden only the macros that its example needed. Of 85 cases over all the macros, 24 went wrong:

- Wrong values: `datediff` by week, and so `date_spine` by week; `datediff` of a quoted time with an offset, which was dropped; and `current_timestamp_in_utc_backcompat`, which gave the session's local time.
- Errors: `listagg` with an order; `dateadd`, `date_trunc`, `last_day` and `date_spine` on a quoted date; `dateadd` and `last_day` on NULL; `dateadd` of more than 2^31 units; and `safe_cast` of a bad value.

## The fix

The adapter has its own `listagg`, `safe_cast`, `date_trunc` and UTC time, and gives a quoted date a type. dbt's documents do not say when a week begins. It is Sunday for `datediff`, as in dbt's adapter for Postgres.

## What it cost

A model that relied on `safe_cast` failing gets NULL. dbt's unit tests cast their fixtures with it, so a mistyped value there is NULL too.

## The test

`TestDbtsPortableMacrosMeanWhatDbtSays` in `internal/serve/pgwire` runs dbt on three sites, against values that are written out and not computed. The 24 cases failed without the fix.
