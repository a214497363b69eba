# H4: One node's wrong clock deletes the whole cluster's outputs within seconds

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/ledger.md keeps an output for 30 days; docs/operators.md only says that clocks must not be wrong "by a day". With the lead of the first site 40 days ahead, every named output is dropped for good in its first round, 3 s after it starts.
A clock 24 hours ahead does that to all unnamed ones. Certificates accept such a node, the other sites' clocks are right, and the doctor measures the difference, but nothing consults it.
By reading, the same clock ends `revert` (`ReleaseReplaced`) and resumable loads at once; and a driver whose clock is behind stamps `Job.Ended` so that its output expires on arrival. A bad hardware clock at boot is enough.
Cause: keep/decide.go:23 and keep/expire.go use `time.Now()` of the one site that `inCharge` picks. Retention has a guard against this; outputs have none.
Fix: expire by the median of the answering leads' clocks (the keeper asks them all every round), and not at all without a majority; stamp or correct `Ended` likewise.
Evidence: reproduced with H4_clock_ahead_deletes_outputs.py, which shifts `time.Now` in a copy of the binary.

## The fix

Outputs, the history of jobs, replaced rows, interrupted loads and retention all expire by a time that the clocks of most sites' leads have reached (`keep/clock.go`); in a cluster of one site,
most of up to five nodes. If too few answer, nothing expires by its age. Against a clock that is behind, the agreed time is written to the ledger every minute, and the end of a job, a replacement
or an interruption is never given an earlier one (`ledger/clock.go`).

## What it cost

A new key, `clock`, and one write a minute. The write that ends a job makes one more read at the nearest voter. With one of two sites dark nothing expires. A cluster of one machine has only its own clock.

## The test

`TestAnOutputExpiresOnlyWhenMostSitesClocksSaySo` and `TestWhatANodeWithASlowClockWritesDoesNotExpireOnArrival`, in `internal/storage/keep`, and
`TestWhatASlowClockInterruptsOrReplacesIsKeptForItsWholeTime`, in `internal/ledger`. Each was seen to fail without the fix.

## Attempts to break it

An independent reader tried a slow clock with only one other to answer ([M27](M27.md)), and one at the node that sets a retention policy ([M28](M28.md)). Both broke it.
A cluster of one site held, and now has `TestALoneSiteGoesByMostOfItsNodesClocks`.
