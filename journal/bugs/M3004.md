# M3004: With over 256 idle connections, a user's small queries on the catalog are refused at once while others run

Kind: other promise
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

One user has 300 connections open, and runs `SELECT * FROM pg_type` on 60 of them at once. About a third get `54000`, which says to close connections, though every client reads its answer. It showed in every run. This is a regression, and a81cffc7 refuses none.

## The promise

A Postgres client that finds no room waits, and is refused only after 10 s in which none of the user's results moves (docs/security.md).

## The cause

Sixteen running catalog queries reserve 256 MiB, so the user's total is at the limit. `Sessions` is beyond its share, and `localRows` (pgwire/budget.go) uses `Try`, which never waits. So an answer of some kilobytes is refused while its own query still holds 16 MiB for making it.
`Reserve` has a like fault for new connections and prepared statements: it gives up after 0.4 s unless a result has moved lately, even if the room is held by work that ends by itself.

## The fix

Only connections and results count towards a refusal. Work that ends by itself does not.

## What it cost

A user who first fills the budget with calls of the API can hold twice the limit until those end.

## The test

`check/bugs/M3004_small_answers_are_refused_while_other_queries_run.py` plays it on real processes.
