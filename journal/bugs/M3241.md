# M3241: Over Postgres, a cast to `numeric` that is a key of `GROUP BY` is refused if it is also used in a division or in `round`

Kind: broken promise
Status: open

## Who found it

The tester of the clients.

## How it showed

`SELECT size::numeric, sum(kg) / size::numeric FROM t GROUP BY 1` fails with "column size must appear in the GROUP BY clause".
So do `round(size::numeric, 1)` with `GROUP BY size::numeric`, a division in `HAVING`, and the same with `CAST(size AS FLOAT)`. It showed in every run.
571efa79 answers all of them, and a81cffc7 the one with `FLOAT`. The error names no remedy that fits.

## The promise

A Postgres client's SQL is DuckDB's (docs/clients.md), and both DuckDB and Postgres take these queries.

## The cause

`useOfCast` and `wantsDouble` (pgwire/numeric_use.go) rewrite each cast by its own surroundings. So two equal expressions become different ones, and the binder no longer finds the key.

## The proposed fix

Give casts of the same operand the same inner form. Or, if the statement has a `GROUP BY`, leave a cast alone if the same words also stand where they are not rewritten, outside any aggregate.
The key has three places anyway.

## What has been done

The fix of [M3243](M3243.md) mends the case with `FLOAT`. No fix has been tried for `numeric`. The rewrite sees only words, so it cannot tell an aggregate's argument, which must keep its places, from a key.
A stated precision, as in `size::numeric(18, 3)`, avoids it. `check/bugs/M3241_cast_in_a_division_no_longer_matches_its_group_key.py` is expected to fail.
