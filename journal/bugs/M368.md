# M368: A node that no longer has the authority's key still counts as a signer, so the last real one is removed

Kind: broken promise
Status: fixed

## How it showed, and its cause

A tester of the operator's tools found it. The key was copied to a second node and later deleted there, with a restart each time. `braid nodes` still called that node a signer, and the only real one was drained and removed
without `--force`. No user could be added after that.

A node recorded itself as a signer when it started with the key, and nothing ever took that back. A drain went by the record alone. So it also counted on a signer that was dead, that was draining too, or whose key was left only in memory.

## The fix

A node that starts without the key deletes its record. A signer may leave only if another, which the ledger does not have as draining, reads the key from its disk when it is asked.

## What it cost

The drain and the removal of a signer wait while every signer that stays is down. Each node reads the list of signers once as it starts. There is a new call, `membership.ShowKey`, in wire version 8.

## The test

`TestANodeThatStartsWithoutTheKeyIsNoLongerASigner` and `TestASignerLeavesOnlyIfOneThatStaysShowsTheKey` in `internal/serve/membership`. Both failed without the fix, the second in each of its three faults. The tester's script then passed.

## Attempts to break it

An independent tester copied the key to two more real nodes, and then spoilt it on one and deleted it on the other, with no restart. The first signer's drain waited, and its removal was refused, also when the last other key went only after the drain.
With one key put back the signer was removed, and a user could still be added.
