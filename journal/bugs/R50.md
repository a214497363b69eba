# R50: `drop --load` says "not found" of replaced rows that `braid loads` lists

Kind: other promise
Status: fixed

## How it showed, and its cause

It was known at 571efa79. It is [P4](P4.md)'s cause, for a load that was wholly replaced.

## The fix

See P4.

## What it cost

See P4.

## The test

`TestARevertBringsBackTheLoadsThatWereNotDropped` in `internal/ledger`, which failed without the fix.
