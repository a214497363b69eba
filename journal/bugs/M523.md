# M523: Loads that all succeed after a short cut hold jobs for minutes

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M323](M323.md) and the first half of the fix of [M382](M382.md). A site that was 120 ms away was cut off for 25 s while 36 loads of one table began. All succeeded, but a job on the table was held for over 150 s.
One table's notices were delivered one by one, and M323 had added a round trip to each.

## The fix

The second half of M382's fix, which the tester's build did not have yet: up to 16 notices of one table and stage go side by side. With it, the tester's job finished after 22 s. With only that change taken out, it failed at its deadline of 150 s.

## What it cost

Nothing more. Such a job still waits for all of its table's notices, about half a second for each load at that distance.

## The test

`TestOneTablesSuccessesDoNotWaitForEachOther` in `internal/storage/outbox`, which failed without that change.

## Attempts to break it

An independent tester reran the first script on real processes, and the job gave the right count after 19 s. No other attack was tried.
