# M2561: A replacement that begins in an outage, at a node whose clock is ahead, wipes a load that was confirmed while it ran

Kind: lost data
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

This is [M2268](M2268.md) with one of three clocks an hour ahead. A `--replace` began at that node while the ledger had no quorum. The node went down, and a load of the same partition was confirmed at another.
The replacement then exited with 0, and took that load's rows out. With a right clock it was refused. `braid revert` has the rows for a day.

It showed in every run of the script. It also showed 2 times in 2 when a proxy cut a site off, and the node was restarted while the loader was paused. Without the restart it showed 0 times in 4. The wrong clock is that of `with_clock`.

## The promise

Promises 56 and 36. docs/reloading.md says that a replacement is refused if another load adds rows "after the command has begun", and docs/install.md lets a clock be wrong by hours.
M2268's entry mentions the clocks as a cost, but the manual and the known issues do not.

## The cause

`refuseNewerRows` (ledger/replace.go) compares `load.Committed` with `Run.Started`. Two nodes write those with their own `time.Now()`, in ledger/signed.go and serve/service/announce.go.
By reading, a clock that is behind at the other load's node does the same.

## The proposed fix

Take both times from `Ledger.Now`, and count a load as a rival if the two lie within `ClockTolerance`, or if either node was unsure of the time.
A rule without clocks is safer: refuse whenever a load in that gap has rows that would go. The operator then only repeats the command.

## The fix

Both times are now those that most clocks agree on. A node that has neighbours and is not sure of the time gives the command a time from long ago, so every load in the gap is a rival.
The rule without clocks was rejected: a first request that takes over 300 ms also opens the gap, so sound nights on a busy node would be refused. A committing node whose clock is behind, and which has never compared it, can still put its load on the wrong side.

## What it cost

A load's first request may wait up to 300 ms for other clocks, beside its wait for a voter. A replacement may have to be repeated if it began at a node that could reach neither.

## The test

`check/bugs/M2561_clock_ahead_lets_a_replacement_wipe_a_later_load.py`, which shows the bug without the fix.
