# M28: At a node whose clock is behind, `retain` drops rows without `--drop-now`

Kind: lost data
Status: fixed

## How it showed, and its cause

A sibling of [H4](H4.md). The node's own clock judged whether the policy would drop rows at once, and the agreed time then dropped them.

## The fix

The check goes by the ledger's clock if that is later.

## What it cost

One more read at the nearest voter.

## The test

`TestASlowClockDoesNotLetAPolicyDropRowsUnasked`, in `internal/ledger`. It was seen to fail without the fix.

## Attempts to break it

An independent reader read the change, and ran nothing. The ledger's clock is about a minute old, so just after midnight the check may go by the day before. That is no loss of its own: the same command, run a minute
sooner with a right clock, is rightly accepted and drops that day at midnight, as its user asked. While the ledger's clock is ahead, `--drop-now` is demanded needlessly.

A second reader gave `retain` at a real node whose clock was still on the day before. It was refused for the rows that it would have dropped at once.
