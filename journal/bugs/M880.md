# M880: A job reads a replacement that began after it was running, if the same command had run idly before it

Kind: broken promise (a whole version of the table, but not the one that the job should read)
Status: fixed

## How it showed, and its cause

A tester who attacked the fix of [M680](M680.md) found it on real processes. It came with that fix, and was in no release.
A cut-off site ran its usual `braid load --replace` while nothing was new. A job was pinned, and 8 s later the same command replaced a file. The job gave the new rows, since the later run had the idle one's arguments and was taken for its repeat.

## The fix

The fix of M680 was undone, so the job fails with a reason, as it did before.

## What it cost

M680 is open again.

## The test

`TestAnIdleRunBeforeAJobDoesNotGiveItALaterReplacement` in `internal/run/driver`. It was seen to fail on the code with M680's fix, where its notices also had the time that this fix added.
The tester's script was run again: both jobs now fail with a reason, where they should give their pinned rows. That is part of M680.

## Attempts to break it

Another tester compared `kept.go`, `overlooked.go` and `job.go` in `internal/ledger` with those from before M680's fix, and they are the same. The script was run once more on real processes: its two jobs failed with a reason, and its two controls gave their pinned rows.

## Since then

[Provisional pins](../provisional-pins.md) replaced this fix. [Its tests changed](../changed-tests/provisional-pins.md) with it.
