# M2100: `get` to Iceberg skips a SQL table that has changed

Kind: wrong answer
Status: fixed

## How it showed, and its cause

`braid get t iceberg://... --replace` was repeated after an `INSERT` into `t`, and again after a `DELETE`. Each time it said that the job was already written, and exited with 0.
The Iceberg table lacked the new row and kept the deleted ones, so a nightly copy would never have changed after its first night.

A write was known only by its job, and a SQL table keeps the id of the job that created it.

## The fix

`GetOutput` gives the table's last version that a statement made, and the Iceberg table's property records it. A compaction does not raise that version.
A later version may replace the rows. Its append is refused, since that would repeat the earlier rows. An earlier version is refused too, so a slow command cannot undo a newer one.

## The tests

`TestASQLTableThatHasChangedReplacesItsCopyAndIsNotAppendedAgain` in `internal/source/lake`, and the end of `TestGetWritesToAnIcebergTableOnce` in `internal/run/attach`.
The latter's commands were seen to say "already written" without the fix.
