# W9: An Iceberg table that was registered again gives its abandoned rows

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use of `--trust-newest`, after a rare repair. Promise 40b.

A table is registered again from an earlier metadata file, and gets a commit. Jobs give the three abandoned rows and lack the new one. The flag accepts only the risk of a failed commit, and none failed; the newest file is the right one.

Cause: `metadataIn` in lake/iceberg_metadata.go takes the highest number. It sees that another file was written later, but objects only if the table's UUID differs. Fix: also refuse if that file has a later `last-updated-ms`. R17 is in the same function.

## What has been done

No fix has been tried yet. `check/bugs/W9_iceberg_table_registered_again_gives_abandoned_rows.py` still shows it with DuckDB 2.0.1, and is expected to fail.
