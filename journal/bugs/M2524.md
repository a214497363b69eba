# M2524: sqlcmd's line of dashes, or a second header with a renamed column, becomes a row and turns every column into text

Kind: wrong answer
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

A CSV file has `--,----,--` below its header, as sqlcmd writes it. A first load exits with 0. The table has one row too many, all its columns are `VARCHAR`, and `max(kg)` of 10 and 9 is 9.
Two files that were joined by `cat` do the same if one name differs in the second header. An earlier tester left both as leads. Python's `csv` also gives these lines as rows, so this is a gap in a guard and no fault of parsing.
It shows every time, with `check/bugs/M2524_line_of_dashes_becomes_a_row.py`.

## The promise

Promise 40a, and docs/files.md, by which a header that comes again is refused.

## The cause

`repeatsHeader` in `internal/base/textfile/csv.go` needs every name to match, and nothing looks for a ruler.

## The fix

Both lines are refused, in `textfile/csv_doubts.go`.

## What it cost

A true first row of dashes needs `--trust-rows`.

## The test

`check/bugs/M2524_line_of_dashes_becomes_a_row.py`.
