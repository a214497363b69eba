# M185: One disk that is only slow holds up every job and load of its site

Kind: broken promise
Status: fixed

## How it showed, and its cause

Each sync at one node of three was delayed by 12 s. Queries of under a second took 36 s and a load of five rows 73 s, and the doctor found nothing. With 8 s at the lead, a load had not ended after 90 s.
The check of [H12](H12.md) knew only a write that takes over 20 s, and a durable file needs three syncs.

## The fix

A node whose small writes have each taken over 3 s for half a minute stands aside, if most of the neighbours that it asks are well and [its site can spare it](M231.md) (`slowness` in `site/health.go`). It returns after one quick write, or when they are no longer well.
If it was quick within a minute, its own tasks had made it slow, and it bears four times as much the next time. So a busy node's long tasks do end.
A node also counts as ailing between two slow writes, so nodes whose disks stall out of step no longer take each other for sound.

## What it cost

A node whose own work keeps its disk that slow loses its tasks a few times in a day.

## The test

`TestANodeStandsAsideForASlowDiskUnlessItIsOnlyBusyOrAllAreSlow` fails without the fix.

## Attempts to break it

An independent reader ran six nodes and ten busy loops on one core, under loads and queries. All disks stalled together for 18 s, 27 s and 50 s, and then took 4 s for each sync for 70 s. No node stood aside.
One query gave up on the ledger in that last spell. When stalled disks came back one after another, the last of a site stood aside for 2 s. Every acknowledged load was there once.
A lead whose disk alone took 4 s stood aside after 36 s, the doctor named it, and it returned when its disk was well. With the fix undone, its test failed.
