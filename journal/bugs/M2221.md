# M2221: Outside UTC, a table that is partitioned by a `TIMESTAMPTZ_NS` shows deleted rows and loses live ones

Kind: lost data
Status: fixed

## Who found it

The tester of the clients found it with random statements over 31 column types and three time zones, compared with DuckDB.

## How it showed

Some partitions of a file have been replaced, and a job in any zone but UTC reads that file.

- If most of the file's partitions are left, the job sees the deleted or overwritten rows again. A direct read gave the ids 0, 1 and 2 for 0, 2 and 3.
- If fewer are left, the job sees none of the file's rows. A direct read can fail with "gave 0 rows in place of 2; please report this as a bug".
- An `UPDATE`, `DELETE` or `MERGE` stores what it saw. So an update of one row erases the other rows of its partition for good.

It takes no fault, and showed every time. Parquet's nanosecond instants, which pandas writes, get this type by default, and JDBC sends its machine's zone by default.

## The promise

These are promises 1, 19e and 19i. docs/sql.md allows timestamps as partition columns.

## The cause

`partitionType` in `internal/base/piece` accepts every type that begins with `TIMESTAMP`. But `PartitionTermSQL` converts only `TIMESTAMP WITH TIME ZONE` to UTC.
A `TIMESTAMPTZ_NS` is cast to text in the job's zone, so the names that `Mask.Condition` computes match none of those in the log, which were computed in UTC.
By reading, `INSERT OVERWRITE ... PARTITION (hour = ...)` outside UTC replaces nothing for the same reason.

The direct read above also dropped the rows beyond the part's recorded count in silence, where too few rows give an error.

## The proposed fix

Give this type a term that is the same in every zone, keeps the nanoseconds, and equals today's text in UTC, so that existing logs stay valid.
List the allowed types by name, and test each in two zones.

## The fix

The name of such a partition is computed in UTC, with its nanoseconds, and equals the name that was stored before. The types that may partition a table are now listed by name.

## What it cost

Nothing.

## The test

`check/bugs/M2221_partition_of_nanosecond_instants_depends_on_the_zone.py`, which shows the bug without the fix.
