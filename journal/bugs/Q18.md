# Q18: EXISTS that compares durations fails

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester of SQL answers found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Failure; plain use; promise 1a. `Q18_exists_that_compares_durations_fails.py`.

`EXISTS (FROM limits WHERE ended - began > to_hours(most))` fails with "Unimplemented type for mark join", as do NOT EXISTS and `> ANY`. DuckDB answers. Every run.

**Cause.** As in Q1, braid writes a SEMI or ANTI JOIN, which lacks INTERVAL (upstream 739d6da4455). **2.0.1 fails on that join too.** **Fix.** Write it as a subquery again.

## The fix

Such a join is written as an inner or a left join, as for [Q1](Q1.md).

## What it cost

As for Q1.

## The test

`TestKnownBugsOfDuckDB` in `internal/plan`, under `semi-join-on-intervals`. `check/bugs/Q18_exists_that_compares_durations_fails.py` shows the bug on real processes without the fix.
