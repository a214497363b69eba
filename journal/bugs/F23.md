# F23: A job waits for ever for an attached location that cannot be listed

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/analysts.md says "No job waits for ever. It fails with the reason at its `--deadline`, or after six hours if it has none." That does not hold while a reachable site's listing fails: a missing or emptied folder, a crashed Spark job's `_temporary`, a store that denies access, or a log that cannot be read (F21). A night's folder without `--deadline` then never ends, and its scheduler never hears of a failure. A leftover `_temporary` is an everyday event.

`input` gives that wait a remedy only if some site is dark (driver/pin.go:119). Without a remedy `lateAt` is never set, and `giveUp` returns nil (line 95). Start the six hours for every wait on a listing that has failed.

By reading; the waits themselves were seen, each ended by a short deadline.

## The fix

A job whose listing has failed, at a site that is in reach too, now has a remedy in its status. That starts the six hours.

## What it cost

Such a job fails after six hours, where it went on once the location was mended, however late.

## The test

`TestAJobWhoseListingFailsIsGivenARemedy` in `internal/run/attach`, seen to fail without the fix. `TestEveryWaitForALateSiteEnds` in `internal/run/driver` shows that a wait with a remedy ends.

## Attempts to break it

On a real node, an independent reader removed an attached folder, emptied one, and left a crashed job's `_temporary` in a third. Each job failed at its deadline with the remedy that starts the six hours.
A folder that had become a file failed its job at once. The six hours themselves were not waited out.
