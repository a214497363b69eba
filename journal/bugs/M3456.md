# M3456: A partial table is published to Iceberg with no mark

Kind: wrong answer
Status: fixed

## How it showed, and its cause

`braid get` warned and exited with 0. Spark then read 760,000 of 780,000 rows, and nothing in the table said so. The warning reached only the command's user, and not the table's readers.

## The fix

A partial output goes to an Iceberg table or a store only with `--allow-partial`. The snapshot's summary and the table's properties then have `braid.partial`, and the property stays until a whole output replaces the rows.
A job's warnings, such as that it read only up to a watermark, are in the summary as `braid.warnings`.
A local file still gets only the warning, since its reader is the command's user.

## The test

`TestAPartialOutputMarksItsTableUntilAWholeOneReplacesIt` in `internal/source/lake`, and `TestAPartialOutputIsNotPublishedUnasked` in `cmd/braid`.
