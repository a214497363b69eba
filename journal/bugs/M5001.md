# M5001: A follower loads only the last rows of a new day's file, if it begins like a file that was deleted.

Kind: lost data
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Lost data. Plain use. "Each row counts once, through restarts, outages and log rotation" (docs/loading.md), and "No file is doubled or skipped on a guess" (check/promises.md, 17a).

A follower loads `day=D1/stock.csv`, a daily export of 300 rows. A cleanup deletes that file. Then `day=D2/stock.csv` arrives, with the same 300 rows and 20 more.
The follower loads only the 20, and says nothing. The site accepts a seal of D2, and a job on D2 counts 20 rows in place of 320. If the old file is still there, D2 gets all 320.
By reading, a new file that equals a deleted one is not loaded at all, and this holds for seven days after the deletion. That is the usual case for a small daily snapshot in a spool.
It repeated 3 times in 3.

## The cause

`claimAmong` in internal/run/follow/round.go gives a new file any missing stream whose bytes it begins with. A `stream` does not record its partition, and may have been missing for a week.

## The fix

A stream records its partition. Another file continues it only there, and only if it took the old one's place as a rotation does (`mayInherit` in run/follow/pair.go). A large file that only begins with a gone one's bytes in the same partition is owed, and neither skipped nor loaded. See [the design](../following-by-ranges.md).

What it cost: some 150 bytes more for each file in the state.

## The test

`check/bugs/M5001_follower_takes_a_new_days_file_for_a_deleted_one.py`, and `TestEachLineCountsOnceInAWorldOfRotationsAndFaults` in internal/run/follow (the step "next day").
