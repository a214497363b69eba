# M2521: `braid get` cannot write to an Iceberg table whose partition field has a hyphen or an accent in its name

Kind: other promise
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

A table that pyiceberg made is partitioned by `ship-to` or by `größe`. An append and a `--replace` both upload their data files and then fail with `make a manifest: invalid field name "ship-to"`.
The error advises running the command again, which fails in the same way and leaves more orphan files.
It shows every time, with `check/bugs/M2521_get_to_iceberg_fails_on_a_partitions_name.py`.

## The promise

docs/table-formats.md says that the table may be partitioned by the identity of top-level columns.

## The cause

`putManifest` in `internal/source/lake/write_manifests.go` gives iceberg-go the partition spec with its own names, and those become the names of Avro fields. Iceberg's other writers sanitize such names, as `ship_x2Dto`, and readers match them by field ID.

## The fix

`specOf` in `lake/write.go` sanitizes the partition fields' names with Iceberg's library.

## What it cost

The manifest's header has those names too. The table's metadata keeps the true ones.

## The test

`check/bugs/M2521_get_to_iceberg_fails_on_a_partitions_name.py`.
