# M259: The converter gives a column the values of one that differs in the case of a letter outside ASCII

Kind: wrong answer
Status: fixed

## How it showed, and its cause

`TestOddColumnsEqualDuckDB` failed: `É` had the values of `é`. The fix of [M9](M9.md) refuses such a file when it is inspected, but the converter still took the first column that matched in any case.
The test calls the converter directly. A load inspects its files first, so no user is known to have been able to reach this.

## The fix

The converter prefers the column that DuckDB would take for the name (`find` in `kernel/sql.go`).

## What it cost

Nothing.

## The test

`TestOddColumnsEqualDuckDB` in `internal/plan`, unchanged, which failed without the fix.

## Attempts to break it

An independent reader loaded a Parquet file with both `É` and `é` into a real cluster, and it was refused. Two files that have one each, and another column in two spellings and places, gave one column for each pair, with every value in its row.
