# Y35: `--null` is advised for JSON lines, and does nothing

Kind: other promise
Status: fixed

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; 17d. `"kg": "NA"` is refused with "name the text for a missing value with --null". With that flag the error is the same. R46 is this for folders.
Cause: `checkNumber` in `internal/textfile/target.go` gives one remedy for both formats. Fix: apply the flag to JSON's strings, or refuse it there.
Other messages that miss the cause: a `sep=;` line or two rows of header ("column 2 has no name"); a line of spaces, or a final Ctrl-Z ("name another --delimiter"); gzip or Parquet named `.csv` ("add --encoding utf-16le").

## The fix

The advice says that `--null` is for CSV. A load or a first attach is refused if `--null`, `--columns` or `--date-format` applies to none of its files (`RefuseIdleFlags` in `load/doubts.go`).
Applying `--null` to JSON was rejected, since that would change the values of a folder of both formats that loads today.

## What it cost

Such a command must leave out the flag. Flags that only describe how CSV is written, such as `--delimiter`, are still accepted beside Parquet, where they can cause no wrong value.

## The test

`TestAFlagThatAppliesToNoFileIsRefused` in `internal/run/load`, and the script in `check/bugs`.
