# F21: Three sound Delta and Iceberg tables hold every job on them

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

Promise 40b says that a job gets the rows that the format's own library does, and that what braid lacks "is refused by name". Three attached tables change in ways that deltalake or pyiceberg read. Every job then waits, and by F23 for ever. First, a checkpoint with parsed values has an infinite or NaN number; here it is a partition's value, and by reading one in `stats_parsed` does the same. Second, a writer has left a checkpoint of no bytes. Third, an Iceberg table is partitioned by a column such as `größe`.

The checkpoint is turned into JSON with a bare `Infinity` (kernel/table_file.go:77); pass it through `quoteNonFinite`. A checkpoint is taken for whole by its name (lake/delta_log.go:125); fall back to an earlier one. The Avro library rejects the field's name (lake/iceberg.go:131); relax that, or refuse the table.

Reproduced 3 of 3 times with F21_sound_tables_hold_every_job.py.

## The fix

A checkpoint's JSON has its infinite numbers quoted, as a download's does. A checkpoint, or a part of one, that has no bytes is passed over. A manifest's fields whose names the Avro library refuses are renamed in its header before it is read, since Iceberg finds them by their IDs (`lake/avro.go`).

## What it cost

One more pass over a checkpoint that has floats.

## The test

`TestACheckpointOfNoBytesIsPassedOver` in `lake`, which failed without the fix, and `TestAManifestsFieldsMayHaveAnyLetters`. The reproduction has all three tables, from their real writers.

## Attempts to break it

An independent reader added the sibling that was left: a checkpoint in Parquet that is cut short is passed over too, if the log still has the commits before it. A listing therefore fetches once more those parts of a checkpoint that it has not seen yet.
`TestACheckpointThatIsCutShortIsPassedOver` failed without that. `TestAManifestsFieldsMayHaveAnyLetters` was seen to fail with the renaming taken out.
