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
