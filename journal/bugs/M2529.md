# M2529: A job waits for rows that an Iceberg table has, if a column is named like braid's name for its partitions

Kind: crash or hang
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

A table is partitioned by `day(ts)`, under the field name `utc_day`, and has a column `ts_day` with the local date. Its one row is from 23:30 UTC on 4 January, which is the 5th locally.
`WHERE ts_day = '2027-01-05'` waits with "site a has not loaded ts_day=2027-01-05". With the column named `local_day`, the job gives the row. Once the next UTC day has rows too, the answer is right.
It showed every time, with `check/bugs/M2529_iceberg_column_named_like_a_hidden_partition_holds_jobs.py`.

## The promise

Promise 40b: a job gets the rows that Iceberg's own library does.

## The cause

`partition` in `internal/source/lake/iceberg.go` ignores the partition field's own name, and makes `ts_day` from its source and transform. `factsOf` in `internal/plan/reach/filter.go` and `hiddenSource` in `internal/run/driver/late_dates.go` then take that term for the value of the real column.
By reading, a filter on `ts` then names no partition's range either.

## The fix

If a column has the usual name, the partition takes another, such as `ts_utcday` (`hiddenName`).

## What it cost

A filter on that column no longer bounds the dates that a job waits for. One on `ts` does.

## The test

The script, and its control.
