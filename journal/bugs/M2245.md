# M2245: `braid get` of an older release downloads the rows that were deleted from a SQL table

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it, by running the commands of 571efa79 and 99beb76 against upgraded nodes. After a `DELETE` of one of three rows, the older `braid get` exited with 0 and gave all three.

The cause is that of [X3](X3.md). The older client skipped the field that says which rows of a part to leave out.

## The fix

That of [X3](X3.md), which covers downloads as well as loads.

## What it cost

See [X3](X3.md).

## The test

`check/bugs/M2245_*.py`. The tester's script was also played with the real programs of both releases, which are now refused.
