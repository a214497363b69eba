# M2265: A part of a folder, under new names, passes for a rerun of the whole

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of the fixes for Y10 and Y37 listed three risky cases, which earlier builds have too. Each `--replace` exited with 0, and left about 100 rows of 300.

1. `h1-fixed.parquet`, alone in the old folder, replaced `h0`, `h1` and `h2`, which came from three loads.
2. An export with a new time in its names replaced three files, although two of its own three had no rows.
3. Two appended `part-` files gave way to a rerun of only the second, since that had two files.

`isWrittenAgain` in `ledger/replace_match.go` took each for a folder that had been written again whole, in spite of a sign to the contrary.

## The fix

A folder no longer stands for an old one:

1. if it has fewer files than several loads gave, and each is the new version of one of those;
2. if it has fewer files with rows, and more without. One empty `part-` file is allowed, since Spark writes one;
3. if the old files needed `--append`, however many new ones there are.

The first does not hold if the old files came in one load. That offer is the same as a Spark rerun with `coalesce(1)`.

## What it cost

These sound replacements now need `--drop-unmatched`: a whole spool under new names with changed rows, an export in which a file is rightly empty,
and several loads merged into one file, if the sample shows only one of them in it.

## The test

`TestAFolderStandsOnlyForOneThatItWritesAgain` in `internal/ledger`, which failed without the fix. `check/bugs` has a script of all three.
