# M2530: Filters and joins on text lose rows of an attached Parquet file from an old Spark or Hive, if one value has an accent

Kind: wrong answer
Status: fixed

## Who found it

The tester of the connectors, at 66e960da.

## How it showed

The real parquet-mr 1.8.3, the library of Spark 2.3, wrote the cities Bonn, Lyon and Örebro with its defaults. Once the file is attached, `WHERE city = ...` finds none of the three, and a join with Bonn and Lyon gives no rows. Each job exits with 0.
Spark 4.0.1 and pyarrow find the row with the same filter, and so does braid if the file is loaded. DuckDB 2.0.1 misses it too.
It shows every time, with `check/bugs/M2530_one_accent_hides_an_old_parquet_files_text.py`.

## The promise

Promises 1 and 40a: an accepted file gives all its rows. docs/files.md also says that `load` and `attach` read files by the same rules.

## The cause

Old versions of parquet-mr compared text by signed bytes, and wrote the result in the footer's deprecated `min` and `max`. Here `min` is Örebro and `max` is Lyon. Parquet's format documents that order, so the file is valid, and its Java and C++ libraries ignore such bounds.
Braid reads an attached Parquet file in place, and DuckDB skips row groups by them. M2528 is the same for decimals, and there a Delta table that was converted from such a file lost the row too.

## The fix

`survey` in `kernel/inplace.go` has an attached file converted if a column of bytes has only the deprecated bounds. For files of Delta and Iceberg tables, see [M2661](M2661.md).

## What it cost

Such files are copied. Those that were attached before need `braid detach` and `braid attach`.

## The test

`check/bugs/M2530_one_accent_hides_an_old_parquet_files_text.py`.
