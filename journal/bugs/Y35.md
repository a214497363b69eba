# Y35: `--null` is advised for JSON lines, and does nothing

Kind: other promise
Status: open

## How it showed, and its cause

The tester of a data engineer's nights found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Other promise; 17d. `"kg": "NA"` is refused with "name the text for a missing value with --null". With that flag the error is the same. R46 is this for folders.
Cause: `checkNumber` in `internal/textfile/target.go` gives one remedy for both formats. Fix: apply the flag to JSON's strings, or refuse it there.
Other messages that miss the cause: a `sep=;` line or two rows of header ("column 2 has no name"); a line of spaces, or a final Ctrl-Z ("name another --delimiter"); gzip or Parquet named `.csv` ("add --encoding utf-16le").

## What has been done

No fix has been tried yet. `check/bugs/Y35_null_is_advised_for_json_and_does_nothing.py` still shows it with DuckDB 2.0.1, and is expected to fail.
