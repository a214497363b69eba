# W2: `k IN $1` with a list matches nothing

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use. Promises 1a, 16a and 29.

With psycopg and a list of strings, `IN %s` counts 0 for 2, and `NOT IN %s` 3 for 1. DuckDB takes the list, and Postgres refuses the syntax. `braid sql` with `k IN $l` and `--param "l=['HAM','LOS']"` also counts 0 (once). A typed list fails with a conversion error.

Cause: `sqltext.Bind` and `BindText` put brackets round each value, so the query becomes `k IN ('{HAM,LOS}')`, a list of one string. Fix: after `IN`, write the value in a form that cannot be taken for IN's own brackets, or refuse it and advise `= ANY($1)`. Look for other places where a bracket changes the grammar, such as a parameter straight after a name.

## The fix

A parameter straight after `IN` is refused, with the advice to write `= ANY`, for Postgres clients and for `--param`. `position(a IN $x)` and `[a FOR a IN $x]` are left alone.
Leaving out the brackets was tried in DuckDB, and is worse: `k IN '{HAM,LOS}'` looks for a substring.

## What it cost

`k IN $one` with a single value worked by accident, and is refused too.

## The test

`check/bugs/W2_list_after_in_matches_nothing.py`, which shows the bug without the fix. `TestAValueIsRefusedWhereItWouldLoseItsMeaning` has more forms.
