# M134: A node's wrong clock lets an earlier load make good a later failure

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Of two commands for the same paths, the clocks of their nodes said which began first. A slow one whose node was ahead then ended the failure of a later one, whose files it had never seen.
Likewise a file's first version, committed by a clock that was ahead, stood for its corrected version, whose load had failed.

## The fix

A command's id has the table's version at its beginning, and every command makes a new version. A failure is no longer made good by what began, or was committed, at an earlier version (`Setback.beganAfter`).
Only commands that began at one version are still ordered by clocks. That takes a site that is cut off, or two that began at the same moment, and then no record of their order exists.

## What it cost

A repeat at a node whose voter has not yet heard of the failed command's beginning does not make it good, and must be run again.

## The test

`TestAClockThatIsAheadDoesNotLetEarlierWorkMakeGoodALaterFailure` in `internal/ledger`, seen to fail without the fix.

## Attempts to break it

An independent reader found two errors in the times that order the commands of a site which is cut off: see [M261](M261.md). No node's clock was shifted. Its test failed with the fix undone.
