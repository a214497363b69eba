# M3334: Over Postgres, `FLOAT '0.1'` keeps 32 bits in a statement whose casts to `FLOAT` get 64

Kind: wrong answer
Status: fixed

## Who found it

The tester of the last fixes.

## How it showed

`WHERE CAST(g AS FLOAT) = FLOAT '0.1' AND kg / CAST(n AS FLOAT) > 0` counts no row for 0.1. With `'0.1'::FLOAT` it counts one. It showed in every run.
It is a regression: dfaaaf3e counts one for both. The spelling is rare.

## The promise

A job's values equal those of a single-site run. Both sides have 32 bits in DuckDB, and 64 in Postgres. docs/clients.md says that every cast to `FLOAT` has 64 in such a statement.

## The cause

`floatsToWiden` (pgwire/numeric_use.go), the fix of [M3243](M3243.md), knows only the types after `::` and in `CAST`.

## The fix

`floatsToWiden` also takes a `float` that is directly followed by a string.

## The test

A case of `TestAStatementsCastsToFloatHaveOneWidth`, and the script in `check/bugs`. Both fail without the fix. No tester has tried to break the fix.
