# M107: A killed load becomes a failure after its repeat's rows have been dropped

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 9204 of the recorded check, at `0c4054b`. A loader was killed, its command was repeated with success, and the partition was dropped. Seven seconds later the first load expired, and held every job on the table for good.
No answer was wrong. Only the repeat's rows showed that the first load had been made good, and those had gone.

## The fix

That of [M260](M260.md): the repeat's success is noted in the open load itself. If the files were loaded again from another folder, and then dropped within `idle-load`, it still takes a `braid forgo`.

## What it cost

See M260.

## The test

`TestAKilledLoadIsNotOwedAfterItsRepeatsRowsAreDropped` in `internal/ledger`, seen to fail without the fix. The seed has not been played again.

## Attempts to break it

An independent reader played it on real processes: a killed loader, a repeat, a drop of the partition, and then the expiry. Jobs finished, with the right rows. See [M260](M260.md) for the cases that must still wait.
