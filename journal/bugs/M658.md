# M658: Parquet columns such as `id` and `ID` swap their values from file to file

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the input formats found it on real processes. DuckDB renames the second of two such columns to `ID_1` before braid compared the names, so [M9](M9.md)'s check saw only pairs outside ASCII.
A file that had them in the other order gave its `ID` as `id`.

## The fix

A second check reads the names in the file's footer, both when a file is inspected and when it is converted or attached (`footerOf` in `kernel/spelling.go`). It also refuses two such fields of a struct,
and a name that is there twice.

## What it cost

Such files used to load, and are now refused until a column is renamed. Inspecting a Parquet file takes one more query of its footer.

## The test

Three cases of `TestAParquetColumnIsFoundHoweverItIsSpelled` in `internal/run/load` failed without the fix. One old case expected the renaming, and [was replaced](../changed-tests/fourth-fops.md). The tester's script then passed.

## Attempts to break it

A tester who did not write the fix loaded and attached ten Parquet files on a real node, before and after it. Twins were refused at the top, after a struct and in a list of structs. Names that recur at other depths, dotted and empty names, 900 columns and a file without rows were read as before. A struct with `ü` and `Ü` is accepted, with both names kept.
