# M5323: After a write to an Iceberg table that is partitioned by a DECIMAL(p, 0), pyiceberg cannot read the table.

Kind: other promise
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Other promise. Plain use. Promise 128, and docs/table-formats.md allows identity partitions.

A table is partitioned by a `DECIMAL(10, 0)`, and pyiceberg reads its one row. `braid get` appends a row and exits with 0. pyiceberg's scan then fails with `KeyError('scale')`, so the old row cannot be read either. `DECIMAL(10, 2)` works. It repeated 3 times in 3.

## The cause

The Avro schema of braid's manifest leaves out a decimal's scale if that is 0. Avro allows that, so the fault is partly pyiceberg's, but it is the reader that braid's tests use.

## The fix

None yet. The finder proposed this. Always write the scale, or refuse such a partition.

## The test

`check/bugs/M5323_iceberg_table_partitioned_by_a_whole_decimal_becomes_unreadable.py`.
