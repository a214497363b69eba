# M2860: A Postgres write that waits for a late load cuts its untyped values to a column's old type

Kind: wrong answer
Status: open

## How it showed, and its cause

The developer who mended [M3009](M3009.md) found it. A list of times is compared with a `DATE` column, so it is written into the job's SQL as dates. The late load then widens the column to `TIMESTAMP`, and the statement matches other rows.

## What has been done

A query or a cursor is checked after it has run, and fails. A write has taken effect by then.
In a write, a text list of up to 1,000 plain times or floats in `= ANY($1)` or `<> ALL($1)` now becomes an `IN` list, which takes the column's type when the job runs. That mends the case that first showed the bug.

Other lists, binary values and nanoseconds with an offset are left. So is a number in a string beside a column that had only NULLs, as in [M3008](M3008.md).
For those the job would have to record the types that its values were written for, and fail when it is bound to others, which changes the job's record. Refusing every such write would stop nights on which no type changes.
A cast on the parameter avoids it. `check/bugs/M2860_waiting_write_cuts_its_values_to_the_old_type.py` demands what is mended, and shows the column of NULLs.
