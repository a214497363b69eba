# M2835: A Postgres query on the output of a folder's job that has yet to start rounds `price >= '0.251'` to 0.25

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients.

## How it showed

A folder makes a table and then a report of it, and waits for a seal. Meanwhile a Postgres client counts the report's rows with `price >= $1`, for the text `0.251`. The query waits for the night, and then counts the row of 0.25 too.
Sent again after the night, it is right. It showed in every run, with no fault.

## The promise

`price >= '0.251'` is compared exactly. Braid keeps numbers that come as strings exact, or refuses the query (docs/clients.md).

## The cause

`lookUp` refuses a job that is not bound yet, since its columns are not known. `kindsOneByOne` and `refuseRounding` (pgwire/literals.go) take every such error for a mistake that running the query will show, and let it through. But the submission does not fail: `deferBehind` makes it wait, and it is bound later with no check.
Bytes in hex form take the same path. [M2834](M2834.md) is another way to it.

## The fix

Such a query is refused, with the advice to send it again once its input has been bound. A string that is only in one of its views is not seen, since the views cannot be written out until then.

## What it cost

That query no longer waits for the night.

## The test

`check/bugs/M2835_query_on_a_pending_output_skips_the_rounding_check.py`, which shows the bug without the fix.
