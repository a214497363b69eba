# V5: A temporary folder's name gives rows another partition's value

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who reviewed the design found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer, stored for good. Promise 1, and docs/files.md: "a folder named `column=value` gives that column to the files below it". 3 of 3 runs.

With `TMPDIR=work/day=2027-01-05/tmp`, a load of `day=2027-01-04` and `day=2027-01-05` exits with 0. Every row then has the day 2027-01-05, and a count of the 4th gives 0.
Seen once each: a node whose data folder lies below `region=eu` reads an attached `region=us` as `eu`; and with an unrelated `disk=1` in either path, a partitioned load fails, and an attach is refused with "the folders day=... do not each give one column a value; rename or move them".

Cause: `readPartitions` in kernel/partition.go makes folders below the child's own, and has DuckDB parse their whole absolute paths. DuckDB takes every `key=value` on the way, and the first of a repeated key. `partitionValues` compares only the number of values.
Fix: parse a partition's name in Go, and give DuckDB only the values to type. At the least, show DuckDB a path with nothing above the partition.
Elsewhere: a backslash in the data folder's path fails an attach of CSV, since DuckDB turns it into a slash in `writeSplits`; one in `TMPDIR` fails a load (each seen once). `measure` in kernel/stats.go also lacks `hive_partitioning = false`, but only counts rows.

## The fix

`kernel/partition.go` reads names with package `partition`, and gives DuckDB no path at all. `measure` turns `hive_partitioning` off, as every other reader does.
Loads and attachments of CSV and Parquet were then run with the data folder, the temporary folder and the files below `disk=1/day=2027-01-09`, `a[1] b` and `q?*`. All gave the right rows.

DuckDB still turns a backslash into a slash in the name of a folder that it writes to. A conversion in such a folder now fails with that reason and its remedy, where it used to blame the user's file.
A Parquet file whose path has both a backslash and one of `*?[` is still refused, as not found.

## What it cost

Values that only DuckDB took for numbers or dates, such as `0x10` and `epoch`, are now text in a new table. They used to be refused.

## The test

`check/bugs/V5_temporary_folder_gives_rows_its_own_day.py`, and `TestAFolderHasTheSameTypeHoweverItIsEscaped` in `internal/kernel`.
