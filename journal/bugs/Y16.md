# Y16: A title row gets advice that makes the header a row

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 17d and 40a. For `Weekly weights,,` above the header, the error says "column 2 has no name" and advises `--header --columns`. The true header then loads as a row,
every column becomes text, and `max(kg)` is `kg`. Into a table that has a column of numbers it would be refused.
Cause: `repeatsHeader` in `internal/textfile/csv.go` knows only the first line's fields.
Fix: also compare rows with the given names; and speak of a title when the first line has one field filled.

## What has been done

No fix has been tried yet. `check/bugs/Y16_title_row_makes_the_header_a_row.py` still shows it with DuckDB 2.0.1, and is expected to fail.
