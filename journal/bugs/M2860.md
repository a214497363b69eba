# M2860: A Postgres write that waits for a late load cuts its untyped values to a column's old type

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The developer who mended [M3009](M3009.md) found it. A list of times is compared with a `DATE` column, so it is written into the job's SQL as dates. The late load then widens the column to `TIMESTAMP`, and the statement matches other rows.

## The fix

A query or a cursor is checked after it has run, and fails. A write has taken effect by then.
In a write, a text list of up to 1,000 plain times or floats in `= ANY($1)` or `<> ALL($1)` now becomes an `IN` list, which takes the column's type when the job runs. That mends the case that first showed the bug.

For other lists, binary values and nanoseconds, the job records the types that its values were given, and its tables' columns. Its driver fails it before the pin if a column of such a type has changed.
A write with a number in a string fails likewise if a column of only NULLs has got a type, as in [M3008](M3008.md). The error says to send the statement again. A night on which no such type changes is not affected.

## The test

`check/bugs/M2860_waiting_write_cuts_its_values_to_the_old_type.py`.
