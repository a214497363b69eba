# M2940: A node that missed a restore replaces the ledger in use, if it is restored, started alone, and restored again

Kind: lost data
Status: fixed

## Who found it

The engineer who mended [M2723](M2723.md) named it as what that fix leaves.

## How it showed

Three sites restored a backup and confirmed a load. Out of their reach, a fourth was restored, started, stopped and restored again. Once all met, the sum fell from 11 to 1, and no node stopped.

## The cause

A restore carried only the highest era that its node had met, and that passed for knowledge of every lower one. The fourth node had met only its own first restore.

## The fix

`ledger-era` lists each restore that the node has met, by its era and node, with those that these had overruled. A restore carries that list, and overrules just those (`voter/era.go`).
Any other is a rival, so the ledger with several voters goes on. M2723's rule for a restore that was never started is no longer needed, and is gone.

## What it cost

About twenty bytes for each restore, in that file and in `seat.json`. A node whose abandoned restore nobody ever met now stops for the operator however many restores have come since.
An era that an earlier release recorded has no name, and still counts as knowledge of all before it.

## The test

`check/bugs/M2940_restore_that_was_started_alone_and_repeated_replaces_the_live_ledger.py` shows the bug without the fix. `TestARestoreOverrulesJustThoseThatItsNodeHasHeardOf` also has an earlier release's file.
