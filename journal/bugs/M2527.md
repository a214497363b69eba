# M2527: A Delta table's timestamp partition is read hours off if Spark wrote it outside UTC without an offset

Kind: wrong answer
Status: open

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

## The proposed fix

Refuse a zoned partition value without an offset when the log shows that Spark wrote it, until the attachment names the writer's zone.

No fix has been tried. A refusal alone would stop every such table that Spark wrote in UTC, which is read rightly today, so it needs that option first.

## The test

`check/bugs/M2527_delta_partition_time_of_spark_is_shifted.py` is expected to fail.
