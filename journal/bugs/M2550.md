# M2550: An abandoned restore on a machine whose clock was ahead replaces the later one, and confirmed loads vanish from answers

Kind: lost data
Status: fixed

## Who found it

The tester of the operator's tools, at 66e960da.

## How it showed

The operator restored a backup at d, whose clock was two hours ahead. That site went dark before its node had started, so the operator restored the same backup at b. Sites a, b and c formed three voters and confirmed a load, and a sum was 11.
When d started, a and c gave up their seats and followed d's ledger, which had never confirmed a write. Only b stopped. Queries then gave 1, with exit code 0 and no warning.

It showed in every run. In the control d's clock was behind, d stopped, and the sum stayed 11. The wrong clock is that of `with_clock`, and only the `restore` command had it.
In one more run site b had been removed before d came back. Then no node stopped, the sum was 1, and the doctor exited with 0.

The newer ledger is kept as `ledger.before-restore-N`, so an operator who notices can go back. That forgets whatever was confirmed meanwhile.

## The promise

Promises 90 and 36, and docs/backup.md: "The later of two restores wins whatever the clocks say." The manual adds that a node which missed the first restore "may stop when it meets the others, and tells you how to choose".
It does not say that all other nodes choose the earlier one and go on answering. [H16](H16.md) records this order of events as held, but looked only at the node that stops.

## The cause

`Voter.checkRival` (ledger/voter/era.go) refuses a higher era that was made without knowledge of its own only if `own.RestoredAt` is this node. Every other node takes the higher era, which here is only the higher reading of a clock.

## The proposed fix

Make the check at every node that follows a restored ledger: refuse an era whose `After` is below the node's own. Let the side that has never had a second member stop, since in a cluster of several sites it has confirmed nothing.
If both have had others, let neither give way, and have the doctor fail until the operator chooses.

## The fix

`checkRival` now runs at every node that follows a restore, and looks both ways. Of two restores that did not know of each other, no member gives up its copy for the other. A ledger with several voters goes on, and the nodes of one with a single voter stop. Between equals, the members of the lower era stop.
A cluster of two sites can have a single voter. There the working ledger may be the one that stops, and the other can confirm nothing unless a node without a seat joins it. That case was not played.

## What it cost

After a second restore on a node that missed the first, more nodes may stop than before. Restoring there again ends that.

## The test

`check/bugs/M2550_abandoned_restore_replaces_the_later_one.py`, which shows the bug without the fix. `TestAnAbandonedRestoreWithAHigherEraStopsAndTheWorkingLedgerGoesOn` also restarts a member afterwards.
