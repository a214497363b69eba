# J2: One spoiled new file holds every job on every older day in the loaded folder

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sql.md says that a failed load holds a job "that needs its date". A site loads its whole log folder each night, since "repeating it adds only the files that are new". Tonight's file is a truncated `.gz`, a dangling link or a `_temporary` folder.
A job on an old day, which is whole, then waits with "site a gave up a load of day=…" until someone steps in, or it fails at its deadline. With a bad row instead, it finishes. Any site that loads a parent folder will meet this.

A load that fails before `BeginLoad` announces the partitions of all the files that it found, including those that the table has (load/announce.go:54 and :61). Record only partitions with a file that the table lacks, by name if the bytes are not yet known.
Mend it with F4, whose fix would otherwise widen this. Reproduced 3 of 3 times with J2_failed_load_holds_jobs_on_old_days.py.

## The fix

Once the files are found, the record is narrowed to the partitions with a name that the site has not loaded there, a file that was written after the partition's last load, or a path that failed. See [the account of owed loads](../owed-loads.md).

## What it cost

Each load reads the lists of the site's earlier loads of those partitions once more.

## The test

`TestAFailedLoadOwesThePartitionsOfItsNewFilesAndNoOthers` in `cmd/braid`: "a truncated file", "a dangling link", "a crashed Spark job". Each was seen to fail on the code before the fix. Each seals the older day while the newer is owed.

## Attempts to break it

See [the account of owed loads](../owed-loads.md#attempts-to-break-it).
