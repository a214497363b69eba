# W10: `--trust-newest` is ignored where no log is found, and the files are read as plain ones

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer; plain use of an uncommon setting. Promise 40a, which docs/files.md hedges: braid knows Iceberg by `metadata/`.

A table has `write.metadata.path`, so its folder holds only `data/`. It is attached with `--trust-newest`, and jobs give 1, 2, 2 for 2. The flag says that the user means Iceberg, so this case can be refused. Without the flag it is a limit, which the documents should name.

Cause: service/attach.go keeps `TrustNewest` though `FormatAt` finds no format. Fix: refuse the flag there; and warn of plain Parquet that has Iceberg's field IDs.

## The fix

`braid attach --trust-newest` is refused where the location would be read as plain files, also if it is attached already.
Without the flag nothing shows that the folder is a table's: other writers give Parquet field IDs too. docs/files.md names that limit.

## What it cost

A command that gave the flag for plain files must leave it out. On a Delta table it is still accepted, since a UniForm folder is read by its Delta log, which gives the right rows.

## The test

`check/bugs/W10_iceberg_table_with_its_metadata_elsewhere_is_read_as_plain_files.py`.
