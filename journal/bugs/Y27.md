# Y27: Ditto marks join the rows of a `.tsv`

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 40a. Two rows have a lone `"` in one column. They become one row, and any between them vanish into its text; so do rows from `"Big pipes` to `pipe 5"`. Three such marks are refused.
That is right by RFC 4180, and DuckDB does the same, but most writers of TSV do not quote.
Cause: `unquote` in `internal/textfile/csv.go`. Fix: unless `--quote` is given, refuse a field over several lines of which each has exactly a row's number of delimiters.

## The fix

Unless `--quote` is given, a quoted field is refused if each of its lines would be a whole row. Where the delimiter is a comma, a semicolon or a space, both quotes must also stand alone, since an address has a comma on each line (`joinsRows` in `textfile/csv_doubts.go`). [The design](../doubtful-files.md) has the options.

## What it cost

A field that really holds such lines needs `--quote '"'`. In a file of commas, `"Big pipes` and a later `pipe 5"` still join their rows, as RFC 4180 says.

## The test

`TestALineThatLooksLikeNoRowIsRefusedUntilItIsTrusted` in `internal/run/load`, and the script in `check/bugs`.
