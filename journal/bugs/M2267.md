# M2267: `--replace` of text files through a moved link wipes the earlier folder

Kind: lost data
Status: fixed

## How it showed, and its cause

The developer who fixed [M2403](M2403.md) looked for the same mistake elsewhere. Two batches of CSV files are loaded through the link `latest`. The second is exported again, with new names and no row unchanged, and `--replace` takes out both.
A load recorded a real folder only for `part-` files and a partition's Parquet files, so these looked like one folder that was exported again. `braid revert` has the rows for a day.

## The fix

The loader sends a hash of every file's real folder (`Fingerprint.RealFolder`), and `linkTargets` goes by that. Text files that an earlier release loaded lack it, and still count as one folder.

## What it cost

Some six bytes for each loaded file.

## The test

The script in `check/bugs`, which failed without the fix, and `TestAReplacementTellsTextFilesBehindALinkApart` in `internal/ledger`.
