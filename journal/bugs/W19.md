# W19: psycopg2 cannot send an empty list

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; plain use. Promise 39a.

`k = ANY(%s)` works with any list of strings but the empty one, which fails with "UNNEST() can only be applied to lists". So a night's script breaks when its list is first empty. psycopg 3 and asyncpg are right.

Cause: psycopg2 writes `'{}'` into the SQL, and `withDuckLiterals` in pgwire/literals.go does not know Postgres's arrays. Fix: rewrite such a string inside `ANY` or `ALL`, or before a cast to an array. `'{NULL}'` and `'{}'::text[]` fail too.

## The fix

A string in Postgres's form of an array becomes a list inside `ANY` or `ALL`, and before a cast to an array.

## What it cost

Nothing.

## The test

`check/bugs/W19_psycopg2_cannot_send_an_empty_list.py`, which shows the bug without the fix. `TestAValueCrossesTheWireWholeOrTheStatementFails` has more forms.
