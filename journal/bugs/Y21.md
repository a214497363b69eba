# Y21: An EBCDIC file loads as no rows

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; promise 40a. `--encoding ibm037` is accepted. The whole file becomes its header: "loaded 0 rows", with a column for each value, and only the notice of a missing line break.
Cause: `next` in `internal/textfile/lines.go` looks for line ends before it decodes. Fix: decode first, or refuse an encoding whose line feed is not byte 10.

## The fix

`--encoding` refuses an encoding whose line feed is not byte 10, and names `iconv`. Mainframes also end lines with NEL or not at all, so decoding first would have mended only some files.

## What it cost

Nothing: no such file ever gave its rows.

## The test

`TestEBCDICIsRefusedByName` in `internal/run/load`, and the script in `check/bugs`.
