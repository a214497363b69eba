# D5: Each of a program's steps drops a carriage return from the end of every line

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/programs.md says "What commands write is taken as it is", and that the combiner "may run any number of times".
A value that ends in four carriage returns came out with two, and with one when `cat` was the combiner. So the answer depends on how often the combiner ran, which depends on the route.
Two keys that differ only by a final carriage return, on lines without a tab, would become one. A user meets this with mappers that pass on text from Windows, and the damage is small.

Cause: kernel/program.go:107 uses `bufio.ScanLines`, which strips the character. Fix: split at `\n` only.

Evidence: 2 of 2 with D5_carriage_returns_dropped.py.

## The fix

Lines are split at the line feed alone.

## What it cost

Nothing.

## The test

`TestLinesKeepTheirCarriageReturns` in `kernel`, which failed without the fix.

## Attempts to break it

An independent reader found one sibling: the fix for D3 dropped a carriage return that was written into the command line. See there.
