# Y25: `--date-format %Y%m%d` is ignored

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 1. The flag is accepted, the columns are `BIGINT`, and `came - sent` is 70 for one day. DuckDB with that `dateformat` gives dates. The load does print the types.
The flag also does nothing, in silence, once an earlier load has made the column text.
Cause: `refine` in `internal/textfile/shape.go` tries formats only on text and dates. Fix: try them on integers too, and say so if a format matched no column.

## What has been done

No fix has been tried yet. `check/bugs/Y25_date_format_of_digits_is_ignored.py` still shows it with DuckDB 2.0.1, and is expected to fail.
