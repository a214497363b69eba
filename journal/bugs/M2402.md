# M2402: `--replace` with one night's corrected file, under its own name in another folder, wipes the other nights of a table without partitions

Kind: lost data
Status: fixed

## Who found it

The tester of the fix for Y10 found it. It is older than that fix.

## How it showed

A table without partitions has loaded `exports/scans-2027-01-01.csv` to `exports/scans-2027-01-03.csv`, one on each night. The third had its weights in the wrong unit.
`braid load scans --replace corrected`, whose folder has only `scans-2027-01-03.csv`, exits with 0 and leaves 100 rows of 300. It takes no fault, and showed in every run.

The command does print "no new file resembles 3 of those", and `braid revert` has the rows for a day.
The same command is refused if only one weight has changed, which is the control, or if the file is corrected in its old folder.

## The promise

docs/reloading.md says that "a new file stands for one old file that has its bytes, most of its rows, its path or its name", and that a replacement is refused if an old file has no new version.
A folder stands for a whole old one only "if a folder's files all have new names", and this name is not new. See also promise 17a.

## The cause

`matchFiles` in `internal/ledger/replace_match.go` takes no match by name for a correction in a table without partitions, since each night's folder may have a `scans.csv`.
`leftByFolders` then calls the matched file the next night's, and `isWrittenAgain` lets one file stand for a folder of three.

## The fix

The exception is gone: a name marks a correction whether or not the table has partitions. Nights that each have a `scans.csv` in a folder of their own never needed it, since folders are matched one to one.

## What it cost

A snapshot in a new folder that keeps some of the old names, and lacks others, needs `--drop-unmatched`, as it already did in a partition. It cannot be told from a correction.

## The test

`TestAFolderStandsOnlyForOneThatItWritesAgain` in `internal/ledger`, which failed without the fix. `check/bugs` has the tester's script.
