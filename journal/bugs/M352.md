# M352: Text and bytes in Parquet change under --type, where CSV is refused

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the clients and connectors found it. `03:00:00 PM` went into a TIME as 03:00:00, `04-01-27` into a DATE as the year 4, and text that was stored as bytes became `M\xC3\xBCnchen`.
Parquet's text was checked by a second set of rules, in SQL, which looked for known losses. Casts between text and BLOB were not checked, and `--date-format %+` got round the refusal of `%Z`.

## The fix

That second set is gone. The text is streamed through the checks of a CSV field, which take only known spellings (`kernel/lossless.go`). Those now cover `TIME_NS`, `TIMETZ`, `BIGNUM`, `INTERVAL` and `BLOB` too.
A Parquet column goes between text and bytes by `decode` and `encode`, and is refused if that would be needed inside a nested type. A cast to JSON must give the value back. A date format is refused if what it prints depends on the zone's name.

## What it cost

Spellings that only DuckDB knew are refused in Parquet, as they were in CSV. So is a backslash in text that is to become a list or STRUCT. In text files, so are `1.5 hours`, and a BLOB that is not written as braid prints it.

## The test

`TestTextIsKeptOrRefusedInParquetAsInCSV`, `TestNoCastAddsOrUndoesEscapes` and `TestADateFormatMayNotDropTheNameOfAZone` in `internal/run/load`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester loaded about 70 texts into named types on real processes, each from CSV and from Parquet, and tried bytes, JSON and columns of NULLs besides. No value changed, and `--date-format %+` was refused. Of the sound values that the previous release took, `1 day ago` and Parquet text for a `BLOB[]` are now refused.
