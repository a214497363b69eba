# M2743: A Parquet file without rows no longer gives its table its types, so queries fail and later text is read as inexact numbers.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the fixes to SQL and files.

## How it showed

A table begins with a Parquet file that has a DECIMAL, a VARCHAR and a DATE, but no rows, as one makes to set up a table or gets on a quiet first day. `date_trunc('month', sold)` and `year(sold)` then fail to bind. After a CSV file is loaded, 0.10 and 0.20 add up to 0.30000000000000004, and the versions `1.10` and `1.1` have become one value. It showed on every run. It is a regression: 66e960da does the right thing.

## The promise

A Parquet file's columns keep their types, and text never turns a DECIMAL into a DOUBLE. docs/files.md now has a sentence on files without rows, but a script that relied on the types gets other values without an error.

## The cause

`untyped` in internal/kernel/infer.go drops every type of a file without rows, because pandas calls each empty column a DOUBLE.

## The fix

`withoutGuesses` keeps the types if one of them is a decimal, a date, a time or a `BIGINT`, which no writer guesses. A `DOUBLE` is always dropped, and a type that does not fit the table's is ignored.

## What it cost, and what is left

A file without rows whose columns are all text, floats or small integers still gives no types.

## The test

`check/bugs/M2743_empty_parquet_file_no_longer_gives_types.py`.
