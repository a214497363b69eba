# M3142: Once a loader's folder has moved, a day that is compacted there counts twice

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, on real processes at 98f67953.

## How it showed

A folder of `part-…` files was loaded, and moved to another disk. Its nightly command got `--skip-loaded`, as the manual advises, and had nothing to load.
A day's four files were then rewritten as one, with the same 200,000 rows in another order. The next load exited with 0, and the table had 400,000 rows. In a folder that has not moved, that load is refused.
A rerun also doubled a day at an heir that had the retired site's folder at another path.

## The promise

docs/reloading.md: a file is refused if it "is in a folder from which a loaded `part-…` file ... has gone", and "keep [--skip-loaded] in the script for a moved folder".
That page does admit that a renamed file counts as new if most of its sampled rows have changed. But here an earlier command has seen the loaded files in this very folder.

## The cause

`findGone` (internal/ledger/offer.go) goes by `Fingerprint.Folder`, which hashes the path of the first load. A command that skips those files in another folder records nothing.

## The fix

Nothing may be recorded without a new format, so two signs stand in for the record (`internal/ledger/offer_moved.go`).

- If an offered file has moved from one branch of folders to another, the other loaded files of the first branch are looked for in the second. One that is not offered has gone from there.
- A command may offer no such file. So under `--skip-loaded` a commit is refused if a partition's large Parquet files have together the row count and the bounds of rows that the site has there.

To refuse any new file under `--skip-loaded` while its partition has a file that is not offered was simpler. But it would have refused every night of a partition that two commands fill from two folders.

## What it cost

The second refusal comes only after conversion, which the loader tries up to five times. Lists of splits are read only if the counts agree.
A day that is written again with other rows, in a command that offers no moved file, still counts as new. Nothing tells it from a second folder of that partition, and docs/reloading.md says so.

## The test

`TestADayThatIsWrittenAgainInAMovedFolderIsRefused`, which also tries both remedies, and `check/bugs/M3142_rerun_in_a_moved_folder_counts_twice.py`. `TestTwoFoldersOfOnePartitionLoadSideBySideAfterAMove` has the sound nights.
