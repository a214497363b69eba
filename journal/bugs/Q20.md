# Q20: ROLLUP in a LATERAL subquery crashes

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Crash; plain use; promise 1a. `Q20_rollup_in_a_lateral_subquery_crashes.py`.

`depots d, LATERAL (SELECT lane, count(*) ... GROUP BY ROLLUP (lane))` fails after six tries with `INTERNAL Error` and a C++ stack trace. Every run.

**Cause.** In DuckDB 2.0.0, in a step that is not split; not traced further. **Fix.** 2.0.1 should mend it: it reworks such subqueries (upstream fb6dbadfdeb), and is right over tables with braid's optimizers disabled.

## The fix

The move to DuckDB 2.0.1 mended it, at no cost of its own.

## The test

`check/bugs/Q20_rollup_in_a_lateral_subquery_crashes.py` showed it at `571efa79`, and is right now.
