# M9: Of two Parquet columns that differ in the case of a letter outside ASCII, one could get the other's values

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[F7](F7.md)'s fix first refused a file with both `Ü` and `ü`, which DuckDB tells apart. That was undone, but a file that must be read by its own names,
because a third column is spelled otherwise than in the table, still looked its columns up without regard to case. So `ü` got the values of `Ü`. No release had this.

## The fix

A file with both is refused when it is inspected, by name (`refuseNamesakes` in internal/kernel/spelling.go). No table could ever have both columns: on real nodes, the service refused such a load and the ledger such a listing,
each later and less clearly. Two such fields of a `STRUCT` are kept apart; files with both, either, and a further field were loaded on real nodes, and each was read rightly or refused.

## What it cost

Nothing.

## The test

The case "both, and another case" of `TestAParquetColumnIsFoundHoweverItIsSpelled` gave 1 for 2 without a fix.

## Attempts to break it

An independent reader loaded such files into a real cluster. A file with both `Ü` and `ü` is converted rightly, and the node then refuses the load, since the name "is used twice". So no table has both, and no values were mixed.
