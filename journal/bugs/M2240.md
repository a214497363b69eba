# M2240: A copy of an attached file counts twice if its original has changed since the last listing

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, who compared a cluster that had been upgraded with one that had not.

## How it showed

It takes plain use. An attached log has 100 rows, and a job has read them. Someone copies it to `scans-backup.csv` in the same partition, and the log then gains five rows.
The next job counts 205 rows for 105, with exit code 0 and no warning. If the log gains nothing, the job fails and names the copy.

It showed in every try, for CSV and for Parquet. These cases give doubled rows too:

- The original only had a `chmod`, and the new file is a longer version of it, or the same rows in another format.
- The original was compressed with `gzip --keep`, and then grew.
- The original is untouched, but 99beb76 made the last listing, since that upgrade gives every attached file a new id (M2242).

## The promise

docs/attaching.md says that after the first listing a new file is refused as a copy if "its partition already has its bytes, or has about half of its rows at that site". That is promise 38e, and the result breaks promise 1.

## The cause

`lister.refuseDoubles` in run/attach/compare.go sorts the listed files into `Old` and `New` by their ids, which are made of the path and the version. So a file that has changed in any way is `New`.
`checkListing` in ledger/attach_equal.go compares new files with the old ones by their rows, but with each other only for being equal. Once the listing is recorded, both files are old, and nothing compares them again.

## The fix

A file at a new path is also compared with the files that have changed in place, as they are now (`originalsAmong` in `ledger/attach_equal.go`).
A rotated log still passes, even if it has become `log.csv.gz` beside a new `log.csv`.
A changed file of few rows is not held against a new one of many. Without that exception, our first try failed a job that should have waited for a file that had been cut to one row.

## What it cost

A rewrite that adds a file with mostly the same rows as a rewritten one is now refused, as it is beside an unchanged one. `braid attach --append` allows it.

## The test

`TestANewFileIsComparedWithThoseThatHaveChangedSinceTheLastListing` in `internal/run/attach`, and the script in `check/bugs`.
