# Z6: A node that ran through a restore confirms commands that it did not do

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester found it at 571efa79. Through a node that was paused during a restore, `revert`, `seal` and `declare` exited with 0 and wrote nothing.
`historyAt` kept a cached table whose version was above the ledger's, and a restore brings back lower versions.

## The fix

The work on large tables had already mended it: the cached version is taken only if it was read at a later revision than the transaction's. That relies on revisions rising, which a second restore breaks. See [M2305](M2305.md).

## What it cost

Nothing.

## The test

`TestAMirrorThatFollowsChangesEqualsATableMadeFromScratch` restores under running nodes.
`check/bugs/Z6_node_that_ran_through_a_restore_confirms_what_it_did_not_do.py` plays it on real processes.
