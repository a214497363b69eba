# M5322: One empty text in a partition column hides a whole Iceberg commit from filtered reads.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. Plain use. Promise 128: "`braid get JOB iceberg://...` makes one commit, so readers see all its rows or none".

An Iceberg table is partitioned by `depot`. A job has the depots `hamburg`, `lagos` and the empty text, and `braid get` appends it. pyiceberg's full scan has all 3 rows.
Its scans for `depot = 'hamburg'` and for `depot = 'lagos'` give no rows, and no error. They are right if the third depot is `unknown`, or if pyiceberg writes the same rows. It repeated 3 times in 3.

## The cause

The manifest list has no lower bound for the partition field, which to a reader means that all its values are NULL. pyiceberg writes empty bytes there.
By reading, iceberg-go's `StringLiteral.MarshalBinary` gives a nil slice for the empty text, and that is encoded as null. `putManifest` in `internal/source/lake/write_manifests.go` takes its summary as it is. I did not try Spark or Trino.

## The fix

None yet. The finder proposed this. Make each bound that is present a slice that is not nil, and check the list after it is encoded, as data files are checked.

## The test

`check/bugs/M5322_empty_partition_value_hides_an_iceberg_commit_from_filters.py`.
