# M3010: Slow readers of long `COPY` queries hold up their user's other statements of over 8 kB, even past `statement_timeout`

Kind: crash or hang
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

Eight connections each begin `COPY (query) TO STDOUT`, with a direct read of 262 kB of SQL, and pause. `SELECT 1` with a comment of 9 kB, on another connection, then waits until they go. In a like run it was still waiting after two minutes, though its `statement_timeout` was 25 s.
It showed in every run. This is a regression, and a81cffc7 answers at once.

## The promise

A Postgres client that finds no room fails after 10 s in which no result moves (docs/security.md), and `statement_timeout` cancels a statement (docs/clients.md).

## The cause

`execute` and `finishJob` release `s.words`, but a `COPY` of a direct read passes neither before it sends its rows. So each keeps 128 times its text, and `longStatements` is a kind whose waiters never give up. `simple` (pgwire/session.go) also calls `roomToParse` before it starts the statement's timer.

## The fix

`COPY` gives back its room for parsing before it sends rows, as a query does.

## What it cost

Nothing.

## The test

`check/bugs/M3010_slow_copies_hold_up_long_statements.py` plays it on real processes.
