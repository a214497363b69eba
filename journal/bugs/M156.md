# M156: Two long jobs keep the places for starved ones, and the rest stay queued

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Found by an attempt to break [M2](M2.md). Its two extra places went to the jobs that had been queued longest, for as long as those ran. So with 34 long urgent jobs or more, any other stayed queued until they ended.

## The fix

A job has an extra place for a minute, and then counts as any other that runs. A place goes first to a user who has no job of that priority running. Once 128 run, it goes only to such a one (`driver/admit.go`).

## What it cost

While no job ends, a site drives two more each minute, up to 128.

## The test

`TestLongJobsDoNotKeepThePlacesForStarvedOnes` in `internal/run/driver`, which failed without the fix.

## Attempts to break it

An independent reader undid the fix and saw the test fail, and read `admit.go` for a job that could stay queued or a count that could grow without bound. It found none, and ran no further case.
