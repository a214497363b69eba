# M3142: Once a loader's folder has moved, a day that is compacted there counts twice

Kind: wrong answer
Status: open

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

## The proposed fix

Record the folder in which `--skip-loaded` has found a partition's files. More simply, under `--skip-loaded` refuse a new file with a `Folder` if its partition has such a loaded file, known at this site, that is not offered.

No fix has been tried, for lack of time. `check/bugs/M3142_rerun_in_a_moved_folder_counts_twice.py` shows it.
