# M3008: A waiting Postgres query rounds `price >= '0.251'` to 0.25, if the column was text with only NULLs until the awaited load

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to budgets and clients.

## How it showed

A table is declared, and nothing is loaded yet. A client sends `k >= $1` with the text `0.251`, and the query waits. The load brings a `DECIMAL(10, 2)` of 0.25, which the query counts. Sent again, it does not.
The same happens if the column has had only NULLs so far, and so is text until the late load. It showed in every run, and in a81cffc7 too.

## The promise

`price >= '0.251'` is compared exactly, or refused (docs/clients.md).

## The cause

`refuseRounding` (pgwire/literals.go) refuses only an error that has `api.ColumnsNotKnown`, which is the fix of [M2835](M2835.md). `lookUp` (service/catalog.go) has other words for a table without columns, so its error counts as the user's, and the job runs unchecked. A column of NULLs is described as text, for which no check is needed.

## The fix

The query on a table without a load is refused. A query that has such a string, in itself or in a view, is also checked again after its job, against the columns as they are then. If the string would be rounded, no row is sent, and the error says to send the query again.
Refusing a column without a type was tried and did not help, since this one has the type that its file states. The second check is too late for a write, which is [M2860](M2860.md).

## What it cost

One more check, with a round trip to the ledger, for each such query.

## The test

`check/bugs/M3008_query_that_waits_for_a_first_load_rounds_its_string.py` shows the bug without the fix.
