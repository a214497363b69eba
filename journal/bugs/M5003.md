# M5003: A follower never reads a live CSV log while a rotated file beside it has only the header.

Kind: wrong answer
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "Every 30 seconds it loads new files, and the new lines of CSV and JSON files" (docs/loading.md).

A quiet hour leaves `app.csv.1` with only its header. The writer then adds a line to the new `app.csv` every second or two. After 101 s the file had 66 rows and the table had none of them, while other files in the folder were loaded in each round.
The follower gave no warning, and jobs finished without those rows. If `app.csv.1` has one row, the new lines are loaded in the next round.
By reading, the rows come only once the live file has been untouched for a minute, which for a daily log is the next day. Every other live file of that name in the followed folders is held too.
It repeated 3 times in 3.

## The cause

`mayBeCopy` in internal/run/follow/round.go takes a new file for a copy if it begins with all of another file of its stem. It leaves out files of no bytes, but not those with no rows. The file's ctime keeps the minute from ending.

## The fix

A file may be a copy only of one that begins with all of it, and never of one that is named after it. Any file that waits for two minutes is owed, so no such wait is silent. See [the design](../following-by-ranges.md).

What it cost: nothing.

## The test

`check/bugs/M5003_follower_never_reads_a_live_csv_beside_an_empty_rotation.py`, and `TestALiveLogIsReadBesideARotationWithOnlyItsHeader` in internal/run/follow.
