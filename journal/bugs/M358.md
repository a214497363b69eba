# M358: A number such as 0.02283e3 loses digits in a DECIMAL column

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients and connectors found it. It was stored in a `DECIMAL(4,2)` as 22.80. DuckDB cuts the digits to the type's width before it applies the exponent.
A random comparison during the fix showed that `3.1623e2`, which is too large for that type, became 316.20.

## The fix

A text file's number is written out without its exponent before the cast. In a Parquet file or a folder's name, where DuckDB casts the text as it is, the number must have one digit before its point, and be in range.
Of 10,939 random numbers of that form, DuckDB changed only five, all out of range.

## What it cost

Other spellings with an exponent, such as `228.3e-1`, are refused there.

## The test

`TestAnExponentCostsAnExactNumberNoDigits` and `TestTextIsKeptOrRefusedInParquetAsInCSV` in `internal/run/load`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester loaded 27 numbers with exponents into DECIMAL and integer types on real processes, from CSV and from Parquet text, and others in lists and in folders' names. Each was kept exactly or refused. The only sound one that the previous release kept and that is now refused was `.5e1` in Parquet text.
