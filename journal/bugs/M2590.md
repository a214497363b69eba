# M2590: A reverted load's type stays if a later load was converted to it

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The developer who fixed [Y29](Y29.md) found it by reading. A bad correction makes a column of integers a `DOUBLE`. Another day is then loaded, and its integers are stored as doubles.
After the correction is reverted, the column stays a `DOUBLE`, so `'S' || id` gives `S1.0`.

## The fix

The later load's splits hold doubles, and nothing records whether its files had fractions, so to narrow the column could round them. The revert is therefore refused. It names the later loads, which can be dropped first and loaded again, and `--keep-types`, which accepts the wider type.

Each load could instead record the types that its files alone need, and jobs could read wider splits as the narrower type. That would add a narrowing cast to every reader, for a rare case.

## What it cost

Such a revert takes a second command.

## The test

`check/bugs/M2590_later_load_keeps_a_reverted_type.py`, which shows the bug without the fix. `TestARevertIsRefusedIfALaterLoadWouldKeepItsType` in `internal/ledger` has the other remedy.
