# M2527: A Delta table's timestamp partition is read hours off if Spark wrote it outside UTC without an offset

Kind: wrong answer
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

Spark 4.0.1 with Delta 4.0.0 ran in `Europe/Berlin`, with `spark.databricks.delta.write.utcTimestampPartitionValues` off, which gives the older form of the log. It wrote one instant to both a partition column and an ordinary one, and read them as equal.
Braid read the partition column an hour later, with exit code 0 and no warning. With that setting on, braid was right.
The script imitates that log with deltalake, and shows that the job's `--time-zone` does not help.
It shows every time, with `check/bugs/M2527_delta_partition_time_of_spark_is_shifted.py`.

## The promise

Promise 40b: a job gets the rows that the format's own library does. The last section of docs/table-formats.md mentions this reading, which delta-rs shares, but the known issues do not list it, and nothing lets a user get Spark's values.

## The cause

Delta's protocol says that such a value is in the writer's zone, which the log does not record. `parseTime` in `internal/source/lake/delta.go` takes it for UTC.

## The fix

Such a table is refused if the commit names Spark, or the file has Spark's kind of name, which is all that a checkpoint shows. The remedy is a new flag, `braid attach --writer-zone` (`lake/delta_zone.go`).

Reading the value in each job's zone, as Spark does, would need no flag. But a job in UTC would then still be wrong in silence, and partitions' bounds would depend on the job.

## What it cost

A table that Spark wrote in UTC without offsets needs `--writer-zone UTC` once. One that is attached already is refused too.

## The test

`check/bugs/M2527_delta_partition_time_of_spark_is_shifted.py`, which shows the bug without the fix. It also checks the remedy, and that a wrong zone can be corrected.
