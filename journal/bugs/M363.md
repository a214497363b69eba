# M363: A value below row 20,480 does not count for its column's type, if it can be cast

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients and connectors found it. A column with `true` and, 21,000 rows later, `T` became BOOLEAN, where the two side by side are text. Types came from a sample, and the whole file was read only if a later value could not be cast.

## The fix

While a load goes by a sample, the reader notes what kinds of value each column has. If a later one would have changed the type, the load begins again with every row seen (`sample` in `textfile/rows.go`).
Only numbers, dates and times settle a column's type after 20,480 values, as the documents say; booleans and UUIDs did too.

## What it cost

Each value is looked at once more. In two runs of `BenchmarkText` on a busy machine, CSV went from 47 and 56 MB per second of CPU to 50 and 52, and JSON lines from 60 and 87 to 63 and 67.
More loads begin again, such as one whose sparse column has its first value far down, of another type than the table's. A request to a node to convert files now also sets `whole`.

## The test

`TestASampleGivesTheTypesOfTheWholeFileOrIsRefused` in `internal/run/load`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester loaded and attached 19 CSV and JSON lines files whose odd value came after 21,000 rows, also within lists and STRUCTs. Eight more cases, with an existing table, two files or a MAP, gave the same types whether that value came early or late. Nothing that the previous release took was refused; loads from an object store were not tried.
