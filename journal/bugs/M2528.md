# M2528: A filter on a decimal loses rows of an attached Parquet file that an old Spark or Hive wrote

Kind: wrong answer
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

`fixed_length_decimal.parquet` of Apache's parquet-testing was written by parquet-mr 1.8.2, and has the values 1.00 to 24.00. Once it is attached, `min(value)` is 1.00, but `WHERE value = 1.00` and `WHERE value < 2` find no row, with exit code 0.
`fixed_length_decimal_legacy.parquet` does the same. Spark 4.0.1 finds the row, and so does braid if the file is loaded. DuckDB 2.0.1 and pyarrow's filter miss it too.

A second form shows with `datapage_v1-uncompressed-checksum.parquet` of that collection. Its page index falsely says that all pages are NULL, with a count of -1 NULLs. Attached, `count(a)` is 5,120 and `WHERE a IS NOT NULL` finds none; loaded, it finds all.
There the writer is at fault, and Spark's filter misses the rows too. The script shows only the first form.
It shows every time, with `check/bugs/M2528_filter_trusts_old_parquet_decimal_bounds.py`.

## The promise

Promises 1 and 40a: an accepted file gives all its rows. docs/files.md also says that `load` and `attach` read files by the same rules.

## The cause

Old versions of parquet-mr compared a decimal's bytes as signed ones, and wrote the result in the footer's deprecated `min` and `max`. Here `min` is 2.00, whose last byte is 0xC8. Parquet's format documents that order, and its Java library ignores such bounds.
Braid reads an attached Parquet file in place, and DuckDB skips row groups by them.

## The fix

`survey` in `kernel/inplace.go` has an attached file converted if a column of bytes has only the deprecated bounds. Files of Delta and Iceberg tables are not mended: that is [M2661](M2661.md). The second form, a false page index, is not mended.

## What it cost

Such files are copied. Those that were attached before need `braid detach` and `braid attach`.

## The test

`check/bugs/M2528_filter_trusts_old_parquet_decimal_bounds.py`.
