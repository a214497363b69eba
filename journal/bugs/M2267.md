# M2267: `--replace` of text files through a moved link wipes the earlier folder

Kind: lost data
Status: open

## How it showed, and its cause

The developer who fixed [M2403](M2403.md) looked for the same mistake elsewhere. Two batches of CSV files are loaded through the link `latest`. The second is exported again, with new names and no row unchanged, and `--replace` takes out both.
A load records a real folder only for `part-` files and a partition's Parquet files, so these look like one folder that was exported again. `braid revert` has the rows for a day.

## The proposed fix

Have the loader send a hash of every file's real folder, and let `linkTargets` go by that.

## The test

`check/bugs` has the script.
