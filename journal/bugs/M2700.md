# M2700: A drop that names an hour without its offset deletes another hour for good

Kind: lost data
Status: fixed

## Who found it

The tester of the fixes to waiting, at 25f2487d.

## How it showed

A table has the 24 folders `ts=2027-01-07 00:00:00+09:00` to `ts=2027-01-07 23:00:00+09:00`. `braid drop --table scans --partition 'ts=2027-01-07 05:00:00'` prints "dropped ts=2027-01-07 05:00:00 of table scans, at every site".
The folder of 05:00 is still there, and the rows of `14:00:00+09:00` are gone. The message does not name the partition that went, and a drop cannot be undone.
A `--replace` of a folder without the offset takes 14:00's rows likewise, though that can be reverted.
This is a regression of 7efbaf0e: 66e960da refuses the drop with "not found".
It shows every time, with `check/bugs/M2700_drop_without_an_offset_takes_another_hour.py`.

## The promise

Promise 38c: a drop of a partition takes just that. docs/reloading.md says that a drop "is refused where a name may mean something else".

## The cause

`partition.Instant` reads a time without a zone as UTC. `mayDifferIn` in `internal/ledger/partition_names.go` asks only whether both times have a colon, so `checkMeant` passes. `checkReplace` uses the same test.

## The proposed fix

In `mayDifferIn`, doubt a time if exactly one of the two spellings has an offset, and that is not zero. Have the drop print the stored names when they differ from the given one.

## The fix

A time without a zone is too doubtful to delete by if the other spelling has an offset that is not zero.

## What it cost

Nothing.

## The test

`check/bugs/M2700_drop_without_an_offset_takes_another_hour.py`, which shows the bug without the fix.
