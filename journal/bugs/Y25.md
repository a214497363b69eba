# Y25: `--date-format %Y%m%d` is ignored

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 1. The flag is accepted, the columns are `BIGINT`, and `came - sent` is 70 for one day. DuckDB with that `dateformat` gives dates. The load does print the types.
The flag also does nothing, in silence, once an earlier load has made the column text.
Cause: `refine` in `internal/textfile/shape.go` tries formats only on text and dates. Fix: try them on integers too, and say so if a format matched no column.

## The fix

Formats are tried on integers too, in CSV and JSON. A column is of dates if all its values are.
The load is refused if only some values of a new column match, if a column of dates is text or a number in the table, or if no column could hold a date (`refuseIdleDateFormat` in `load/doubts.go`).

## What it cost

A table that got `BIGINT` under that flag now needs `--type COLUMN=BIGINT`, or a new load. So does a column of ids that all look like dates.

## The test

`TestADateFormatIsHeededOrRefused` in `internal/run/load`, and the script in `check/bugs`.
