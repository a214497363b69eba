# M512: Uncommitted and removed files of a Databricks write are counted

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M362](M362.md) found it. A folder with 100 committed rows counted 150 after a write that crashed, and 200 after an overwrite. Databricks' commit protocol writes straight into the folder, and only its markers `_started_ID` and `_committed_ID` say which files count. They were passed over as hidden names.
The folders were made by hand, and Databricks was not run. The format was checked against its documentation and a published source of the protocol from 2016.

## The fix

A load or a listing reads the commit markers of each folder (`origin/commits.go`). It fails for a file that a commit has removed, that its own transaction's commit does not list, or whose transaction has started and not committed; and if a marker cannot be read. Other folders with markers are read as before.

## What it cost

After an overwrite or a crashed write, loads are refused and jobs on an attached folder wait, until a `VACUUM` or an operator has deleted the files that do not count. Each listing reads every commit marker, sixteen folders at a time, and asks once for the start marker of each transaction that has no commit marker. That was not timed.

## The test

`TestFilesThatDatabricksHasNotCommittedOrHasRemovedAreNotRead` in `internal/run/attach`, for a load, a shared folder and a store. It failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester loaded and attached hand-made folders on a real node. Appended and vacuumed ones, and one without markers, gave the right counts, and so did an attached Delta table beside a crashed write. An uncommitted partition or CSV file, and an empty or torn commit marker, were refused; jobs on an attached folder waited after a later crash or overwrite, and counted right once the removed files were deleted.
A folder that lacks a file which its commit lists, as after an unfinished copy, is read without it and with no warning.
