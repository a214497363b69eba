# P4: `revert` brings back rows of a load that was dropped

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester who checked a record of clients' requests found it at 571efa79. One of a load's two days had been replaced. `drop --load` took only the other, and reverting the replacement brought the dropped load's day back.
`txn.drop` released replaced rows unless a load was named, so that a revert would never bring back only some.

## The fix

A drop releases the replaced rows that it selects, however it selects them. A later revert brings back the others, just as if it had come before the drop. It is refused if none is left.

## What it cost

Dropping a load that was replaced ends its day of grace.

## The test

`TestADroppedLoadsReplacedRowsNeverReturn` in `internal/ledger`, which failed without the fix. `check/bugs` has the tester's script.
