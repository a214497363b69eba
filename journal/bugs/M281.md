# M281: A file that is renamed during the second listing is left out

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found in an attempt to break [M200](M200.md). A file arrived in an attached folder, which made a job list it twice, and at a random moment another was moved from the last subfolder to the first. Of 40 jobs on a real node, 10 finished without the moved file's row.
The first listing had the file, and the second missed it. The third had it under its new name, which counted as a mere arrival, so the second was taken. Only the first listing was distrusted for having lost files.

## The fix

Any listing that has lost a file is taken only if the next has no more files (`attach/settle.go`).

## What it cost

One more listing where files arrive just after others have gone or changed.

## The test

Two new cases of `TestAListingThatMetASwapIsNotTaken`, which failed without the fix. The run on a real node was repeated, and all 41 jobs were right.

## Attempts to break it

An independent reader gave `settle` 200,000 random histories, without real files. Each of four files was renamed at most once, and a listing that met the rename had either name, both or neither. In two thirds of them other files kept coming.
No listing that was taken lacked a file or had one twice; without the fix 22,407 did. In that storm 6% of the tries ended as "keeps changing", after which a job asks again, against 0.3% before.
By reading, a file that is renamed during each of two listings in a row, and missed by both, still looked deleted, which is [M400](M400.md).
