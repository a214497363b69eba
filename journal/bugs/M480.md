# M480: A wrong clock that was asked while its node was alone is trusted for ten minutes

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it on real processes, attacking [M322](M322.md). After a restart of all nodes, the one with a wrong clock came back first and was asked for a job. Its clock agreed with itself, and that verdict lasted after the others had returned.
Likewise two wrong nodes of one site outvoted another site while the third was down.

## The fix

Only a verdict of most sites lasts, and no other replaces it. Any other is made again after five seconds, and the time that the ledger holds counts against a clock that is behind it.

## What it cost

While most sites are out of reach, a node reads the clocks that it can every five seconds.

## The test

`TestOnlyTheWordOfMostSitesOnTheTimeLasts` in `internal/ledger`, which failed without the fix. The tester's script then passed.

## Attempts to break it

An independent tester restarted three real nodes one by one, the first with a clock three hours ahead and then behind, and asked it while it was alone. Nine seconds after the last was back its `now()` was right, and stayed so when a site went down again.
But while only two sites were up it went by its own clock, and the one that was ahead failed a job that was due in an hour (M532).
