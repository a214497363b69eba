# M9: Of two Parquet columns that differ in the case of a letter outside ASCII, one could get the other's values

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[F7](F7.md)'s fix first refused a file with both `Ü` and `ü`, which DuckDB tells apart and braid had always loaded. That was undone, but a file that must be read by its own names,
because a third column is spelled otherwise than in the table, still looked its columns up without regard to case. So `ü` got the values of `Ü`. No release had this.

## The fix

`readRespelled` (internal/kernel/spelling.go) takes the file's column that has the same place in the table.

## What it cost

Nothing.

## The test

The case "both, and another case" of `TestAParquetColumnIsFoundHoweverItIsSpelled` gave 1 for 2 without the fix.
