# M5805: A follower exits at the first `copytruncate` of a CSV log that has a header.

Kind: other promise
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Other promise. Plain use. "Each row counts once, through restarts, outages and log rotation" (docs/loading.md), and check/promises.md, 160.

The writer does not know of the rotation, so the truncated file has no header. The follower takes its first row for one, refuses it and exits. Jobs wait until an operator edits the follower's copy, and by reading that recurs at every rotation.
A follower that renames the columns, with `--columns` and `--header`, instead drops the first row after the rotation in silence, and jobs count 299 of 300. If the log is renamed and the new one has a header, both are right.
It repeated 4 times in 4.

## The cause

`copyRest` in internal/run/follow/copy.go starts a new stream for the truncated file, and the stream that the same file had before does not keep its header.

## The fix

The state keeps each stream's header. A file that begins with a row borrows the one that it had before, or that of another file of the same log (`findHeader`). See [the design](../following-by-ranges.md).

What it cost: nothing.

## The test

`check/bugs/M5805_follower_ends_at_the_first_copytruncate_of_a_csv_log.py`, and `TestEachLineCountsOnceInAWorldOfRotationsAndFaults` in internal/run/follow (the step "copytruncate").
