# M3331: A waiting Postgres query still rounds `'0.251'`, if it names its table only through a macro

Kind: wrong answer
Status: fixed

## Who found it

The tester of the last fixes.

## How it showed

As in [M3008](M3008.md), a column has only NULLs until an awaited load makes it a `DECIMAL(10, 2)`. `FROM dear('0.251')`, a table macro with `k >= x`, waits and then counts the row with 0.25. Sent again, it counts none.
A string in the macro's body does the same, and so does a scalar macro with a subquery. A view is refused, as it should be. It showed in every run. It is no regression, but a case that the fix of M3008 missed.

## The promise

`price >= '0.251'` is compared exactly, or refused (docs/clients.md).

## The cause

`session.query` (pgwire/query.go) checks the expanded SQL of such a query, but gives `askCluster` the original. So `unlessRounded` checks a text in which `inspect` finds no table, and `refuseRounding` looks up no relation or macro.

## The fix

The session remembers the text that was checked before the job, with its macros expanded, and checks that again.

## What it cost

Nothing that was measured.

## The test

`check/bugs/M3331_waiting_table_macro_rounds_its_string.py` shows the bug without the fix.
