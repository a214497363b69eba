# M175: Of two restores in the same minute, one is silently thrown away

Kind: broken promise
Status: fixed

## How it showed, and its cause

An era is the minute of a restore. Two restores at different nodes in one minute, or by clocks that differ so, had the same era, and the fix of [H16](H16.md) looked only at higher ones. On a real cluster the second said "restored",
and was then deleted in favour of the first.

The test also showed that the backup of a ledger without any write could not be restored, since the scrub took the restore's own mark for a rotten record.

## The fix

A restored node that meets another restore of its own era stops and says how to choose, as it does for a higher one (`voter/era.go`). The scrub allows that mark.

## What it cost

Nothing.

## The test

`TestOfTwoRestoresInOneMinuteNeitherIsThrownAway`, which failed without either fix.

## Attempts to break it

An independent reader only read it, and saw its test fail with the comparison of eras undone.
