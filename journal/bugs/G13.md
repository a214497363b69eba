# G13: One partition value that is not UTF-8 stops every table from being listed or dropped

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

security.md says that a malformed file is refused. An Iceberg manifest that spells a partition's value in Latin-1 is accepted, and the bytes go into the partition's name.
The answer to `Tables` then cannot be encoded. `braid tables`, `braid drop --table` of any table, and `braid detach` of the culprit all fail with "string field contains invalid UTF-8",
so the command line has no way out. It needs a faulty writer, or a loader's own page of splits.
The cause is `lake/values.go:74`, which leaves such bytes as they are, and `service/tables.go`, whose `checkPartition` and `tableOf` do not look.
Refuse or escape such names wherever they enter the ledger, and pass all stored text through `legible` on its way out.
Reproduced 3 of 3 times with G13_partition_value_blocks_every_drop.py.

## The fix

The ledger refuses to commit a load or a listing with a partition whose name is not UTF-8, wherever that came from. So the attachment is refused, or the jobs on that one table fail with the name. `Tables` also makes the names legible on their way out.

## What it cost

Such a table cannot be attached.

## The test

`TestAPartitionWhoseNameIsNotUTF8IsRefused` in `internal/ledger`, seen to fail without the fix.

## Attempts to break it

On a real node, an independent reader loaded and attached a partition's folder with a Latin-1 byte, and one with `%FC`; all four were refused. So was such a location. A Delta table with such a byte in a file's name was attached and read.
`braid tables` and a drop worked after these.
