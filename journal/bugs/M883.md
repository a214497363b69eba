# M883: A job waits for the repeat of a late replacement, and then finishes without it

Kind: broken promise (a whole version of the table, but not the one that the job should read)
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M680](M680.md) found it on real processes. It came with that fix, and was in no release.
A cut-off site's replacement was stopped while a job waited for a seal. The job was pinned, started again, waited for the repeat, and then gave the old rows, since the replacement's beginning was compared with the submission and not with the pin.
The same happened to a replacement from before the submission if a partition that the job did not read had been dropped.

## The fix

The fix of M680 was undone, so the job fails with a reason, as it did before.

## What it cost

M680 is open again.

## The test

`TestAJobDoesNotLeaveOutAReplacementThatBeganBeforeItsPin` in `internal/run/driver`. It was seen to fail on the code with M680's fix, where its notices also had the time that this fix added.
The tester's script was run again, and both jobs failed with a reason.

## Attempts to break it

Another tester ran the script once more on real processes, and both jobs failed. No new case was tried, since the old rule is back ([M880](M880.md)).

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.
