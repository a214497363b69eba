# Y27: Ditto marks join the rows of a `.tsv`

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 40a. Two rows have a lone `"` in one column. They become one row, and any between them vanish into its text; so do rows from `"Big pipes` to `pipe 5"`. Three such marks are refused.
That is right by RFC 4180, and DuckDB does the same, but most writers of TSV do not quote.
Cause: `unquote` in `internal/textfile/csv.go`. Fix: unless `--quote` is given, refuse a field over several lines of which each has exactly a row's number of delimiters.

## What has been done

No fix has been tried yet. `check/bugs/Y27_ditto_marks_join_rows_of_a_tsv.py` still shows it with DuckDB 2.0.1, and is expected to fail.
