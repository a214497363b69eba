# M2860: A Postgres write that waits for a late load cuts its untyped values to a column's old type

Kind: wrong answer
Status: open

## How it showed, and its cause

The developer who mended [M3009](M3009.md) found it. A list of times is compared with a `DATE` column, so it is written into the job's SQL as dates. The late load then widens the column to `TIMESTAMP`, and the statement matches other rows.

## What has been done

A query is checked after it has run, and fails. A write has taken effect by then, and a cursor is not checked either. The job would have to record the types that its values were written for, and fail when it is bound to others.
A cast on the parameter avoids it. `check/bugs/M2860_waiting_write_cuts_its_values_to_the_old_type.py` shows it.
