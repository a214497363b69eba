# H6: A site's drain does not end while jobs overlap that read a table that was made in SQL, or another job's output

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

check/promises.md 31: "A drain ends while jobs go on." With no fault at all, `braid drain` waited a whole minute for "jobs that may still use it" while 172 jobs came and went. It ended at once when they stopped.
Any steady reader, such as a dashboard or dbt, does this. It can lengthen the check's drains, but see the note on those below.
Cause: a job reads each part at its first holder that is not dark (driver/pin.go:274, `catalogTable`), and a draining site is not dark. So new jobs pin the draining site, and each counts at membership/obstacles.go:120.
The keeper would take that site out of the manifest, but `Copies.Drop` is refused while any job reads the output. By reading, a job that pins in the moment before `remove` and also reads a loaded table then waits for ever.
Fix: put sites that are not `Serving` in `Reading.Avoid`, but prefer them to dark ones.
Evidence: reproduced with H6_drain_under_readers.py, which passes with that one-line change. An earlier form, with six clients in a loop, held the drain in 1 of 2 runs; in the other it found a lull. The script now leaves none.

## The fix

A pin avoids a site that is leaving, though it prefers one to a dark site (`toAvoid` in `driver/reread.go`).

## What it cost

Nothing.

## The test

The reproduction, which printed BUG before, and `TestEachPartIsReadAtASiteThatHasItAndIfPossibleStays`.

## Attempts to break it

See [B6](B6.md). Since [M1](M1.md) a drain waits for no reader at all.
