# M27: With two clocks to go by, what a slow one stamps expires as soon as it is set right

Kind: lost data
Status: fixed

## How it showed, and its cause

A hole in the fix of [H4](H4.md). The ledger's clock was set to the time that most clocks had reached. Of two sites, or three with one dark, that is the slower clock's. So it no longer kept
that site's outputs from being stamped in the past, and they expired when the clock was repaired.

## The fix

The ledger's clock is the latest time that most clocks are not known to be behind (`keep/clock.go`). Of two clocks, things expire by the slower and are stamped by the faster.

## What it cost

While one of only two clocks is ahead, jobs that end at either site bear its time, and their outputs are kept for that much longer.

## The test

`TestWhatASlowClockWritesOutlastsItsRepairThoughOnlyOneOtherAnswered`, in `internal/storage/keep`. It was seen to fail without the fix.

## Attempts to break it

An independent reader worked through two clocks, and three with one dark, slow or fast, by reading. In none does a thing expire early. No clock was changed in a cluster.

A second reader ran one of two real sites with its clock 22 hours behind, under a policy that keeps outputs for 10 hours. An output made there was still served after the clock had been set right.
