# M882: A job reads a replacement that began after it was running, if that site's clock is behind

Kind: broken promise (a whole version of the table, but not the one that the job should read)
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M680](M680.md) found it on real processes. It came with that fix, and was in no release.
A cut-off site's clock was 20 s behind. One load began there before a job, and a replacement 5 s after the job was running. The job started again for the first and read both, since the site's time was compared with that of the job's site.

## The fix

The fix of M680 was undone, so the job fails with a reason, as it did before.

## What it cost

M680 is open again.

## The test

`TestASlowClockDoesNotGiveAJobALaterReplacement` in `internal/run/driver`. It was seen to fail on the code with M680's fix, where its notices also had the time that this fix added.
The tester's script was run again, and the job failed with a reason.

## Attempts to break it

Another tester ran the script once more on real processes. Two jobs failed with a reason, and the third gave its pinned rows. No new case was tried, since the old rule is back ([M880](M880.md)).

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.
