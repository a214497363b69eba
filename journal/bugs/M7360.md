# M7360: `braid get` cannot write two ordinary decimal partitions to an Iceberg table.

Kind: other promise
Status: open

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Other promise. Plain use, but rare. docs/table-formats.md allows a table with identity partitions.

A table is partitioned by a `DECIMAL(38, 2)`, and the output has 0.00 and -0.01. `braid get` always exits with 1: "two of the output's partitions have the same hash". Nothing is committed. With -0.02 it works.
It also failed for decimals of 28 digits, and not for those of 9 or 18.

## The cause

`exportTable` in `internal/kernel/export_table.go` divides the rows into files by DuckDB's `hash` of the partition's values, and counts on collisions being rare. For a number of 128 bits they are not: it seems to combine the two halves by XOR.

## The fix

None yet. The finder proposed this. Hash the values' texts, or number the distinct partitions.

## The test

`check/bugs/M7360_iceberg_write_fails_on_two_ordinary_decimal_partitions.py`.
