# M2101: `get` to Iceberg commits a DELETE's markers as rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

`braid get ID iceberg://...` with the id of a `DELETE` created a table of one surviving row and two rows that the SQL table never had.
The output of such a statement has the rest of each partition that it touched, and a marker row for that partition.
An existing Iceberg table refused it, but advised adding the markers' column.

## The fix

An output with the markers' column is refused before anything is created, and the error says to give the table's name. A `get` to a file still gives that output as it is stored.

## The test

`TestAStatementsMarkersAreNotWrittenAsRows` in `internal/source/lake`.
