# M1301: A running total passes over a night whose command reached no node

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The fix of [M1020](M1020.md) left it. Such a command leaves no record, so the next night built on the one before it, and exited with 0.

## The fix

Before its pin, the job finds the last date with rows before those that it asks for. It fails if earlier runs have asked for older dates and not for that one (`driver/skipped.go`). [The journal](../own-output.md#an-independent-test) has the options.

## The test

`cmd/braid/testdata/own_output_dates.txtar`, which fails without the fix.
