# X2: An empty export lets retention empty a table

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of the operator's tools found it at 571efa79, on three sites. It is [Y22](Y22.md).

## The fix

See Y22.

## What it cost

See Y22.

## The test

Y22's test, and the tester's script in `check/bugs`.
