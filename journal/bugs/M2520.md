# M2520: A filter misses the rows of a Delta or Iceberg table that was made again with the same file names

Kind: wrong answer
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

A nightly export deletes its folder, writes `part-0.parquet` and calls deltalake's `convert_to_deltalake`. The table was attached on the first night.
On the second night, `WHERE night = 2` gives no rows and exits with 0, where deltalake gives all 100. The new file must have as many rows as the old one, as a daily list of depots or sensors has. Its size does not matter.
A query that does read the file fails with "is damaged", until `braid attach` is repeated.

The same short answer comes from an Iceberg table whose file is deleted by a commit, corrected, and added again with pyiceberg's `add_files`. That table keeps its ID, so even after another `braid attach`, jobs fail with "is damaged".
It shows every time, with `check/bugs/M2520_remade_table_keeps_its_old_statistics.py`.

## The promise

Promises 28a and 40b: a job reads the current snapshot, and gets the rows that the format's own library does. docs/table-formats.md also says that "a table that is made again, with another ID, starts afresh".

## The cause

`newFinder` in `internal/run/attach/snapshot.go` takes over each known name's version without asking the store. `splitOf` names a source by that version, the partition, the schema and the count of rows, but not by the table's ID or the file's size.
So the new file passes for the known one, and keeps the old file's statistics, by which the job skips it.

## The fix

A listing asks the store again for a known name if the table has another ID, or the log has another size for it, or has added it since the last listing (`isNew` in `attach/snapshot.go`). The snapshot's record keeps the highest sequence number or time of writing for that.

## What it cost

The first changed listing after an upgrade asks for every file once. A file of the same name and size in the same table still fails its jobs as damaged. In Iceberg's version 1, which has no sequence numbers, only another size shows.

## The test

`check/bugs/M2520_remade_table_keeps_its_old_statistics.py`.
