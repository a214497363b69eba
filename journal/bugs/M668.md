# M668: Retention takes a day's seal while a second date keeps some of its partitions

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it on real processes. One partition of a day expired, and another was kept by its second date. The day's seal was judged by its own name alone and deleted, so a straggler could be loaded into the sealed day.

## The fix

A seal stays while it covers a partition that stays (`outlasting` in `ledger/retention.go`).

## What it cost

Nothing.

## The test

`TestASealStaysWhileASecondDateKeepsSomeOfItsRows` in `internal/ledger`. It failed without the fix. The tester's script then passed.

## Attempts to break it

A tester who did not write the fix ran expiry at two sites, of which only one had a partition that its second date kept. No job waited for the other's seal.
But that seal still went, so a straggler could be loaded there into the kept partition, as before the fix (M822).
