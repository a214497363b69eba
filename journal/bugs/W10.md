# W10: `--trust-newest` is ignored where no log is found, and the files are read as plain ones

Kind: wrong answer
Status: open

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use of an uncommon setting. Promise 40a, which docs/files.md hedges: braid knows Iceberg by `metadata/`.

A table has `write.metadata.path`, so its folder holds only `data/`. It is attached with `--trust-newest`, and jobs give 1, 2, 2 for 2. The flag says that the user means Iceberg, so this case can be refused. Without the flag it is a limit, which the documents should name.

Cause: service/attach.go keeps `TrustNewest` though `FormatAt` finds no format. Fix: refuse the flag there; and warn of plain Parquet that has Iceberg's field IDs.

## What has been done

No fix has been tried yet. `check/bugs/W10_iceberg_table_with_its_metadata_elsewhere_is_read_as_plain_files.py` still shows it with DuckDB 2.0.1, and is expected to fail.
