# M1300: A running total counts a night twice under a second request id, or under none

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The fix of [M1020](M1020.md) left it. A night's command that was run again without its request id exited with 0, and added the day again. The cluster saw only SQL whose parameters had their values, and so could not tell which night that was.

## The fix

The command sends its parameters. If one is a date, a job that reads its own last output is refused when a run that leads to that output had the same ones. [The journal](../own-output.md#an-independent-test) has the options.

## The test

`cmd/braid/testdata/own_output_dates.txtar`, which fails without the fix.
