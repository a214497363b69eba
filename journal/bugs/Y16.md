# Y16: A title row gets advice that makes the header a row

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promises 17d and 40a. For `Weekly weights,,` above the header, the error says "column 2 has no name" and advises `--header --columns`. The true header then loads as a row,
every column becomes text, and `max(kg)` is `kg`. Into a table that has a column of numbers it would be refused.
Cause: `repeatsHeader` in `internal/textfile/csv.go` knows only the first line's fields.
Fix: also compare rows with the given names; and speak of a title when the first line has one field filled.

## The fix

A header with only its first field filled, above a row of words, is refused as a title. So is any row of words of which most are their columns' names, given or written (`textfile/csv_doubts.go`). That also finds a second header in which one name has changed. [The design](../doubtful-files.md) has the options.

## What it cost

A true row of that kind needs `--trust-rows`.

## The test

`TestALineThatLooksLikeNoRowIsRefusedUntilItIsTrusted` in `internal/run/load`, and the script in `check/bugs`.
