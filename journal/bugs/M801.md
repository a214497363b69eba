# M801: After a folder has been moved, an early failure owes its old days, and a repeat may not release them

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M623](M623.md) found it; that fix had caused it. A folder had been moved, and its script had kept `--skip-loaded`. One night's file was cut short, and jobs on all the old days were held. They stayed so if only the new day was then loaded, and so did a day that was cleared out before the repeat.
Until its bytes have been read, a file counts as loaded only if its name and its path match, and a moved file's path never will. The tester also saw jobs held for a loaded file that was compressed in place, and for `a.csv` beside a half-written `a.csv.gz`, which counts twice ([M624](M624.md)).
No answer is wrong. `braid forgo` releases the jobs.

## What was tried

No change was made. Two were weighed. To trust a name that was loaded from another path brings back M623, which is a wrong answer: a sibling folder's namesake looks the same as a moved file, and the ledger has only a hash of the old path, so nobody can look whether that is still there.
The sound fix is for a loader that meets a bad file to read all the others, and to tell the site their bytes. That changes how every load fails, and was too large to make safely in the time that was left.

## The test

[The tester's case](../../check/bugs/M801_moved_folders_loaded_days_stay_owed.py) was expected to fail.

## How it was closed

[A failed load is a debt of named files](../debts.md). A command that meets a bad file reads all the others, and owes none whose bytes the partition has. One that is killed before it has read them, or whose search fails, still owes them until its repeat, which is a wait by rule. The reproduction passes. `TestWhichFoundFilesATableLacks` and the story "a bad file in a folder that has moved" in `cmd/braid/owed_test.go` have the case.
