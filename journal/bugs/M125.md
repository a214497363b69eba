# M125: After a burst of writers, a table takes no write for minutes, and every load of it fails

Kind: crash or hang
Status: fixed

## How it showed, and its cause

Found in an attempt to break [C7](C7.md). At a site 240 ms from the others, 48 loaders worked on one table. All 48 failed with "the ledger did not answer", and for the next three minutes even the keeper's
writes to that table ran out of time, though the ledger was well. Writers that lose a race queue in the ledger (`ledger/turn.go`). One whose request ran out of time tried to leave the queue with that same dead context,
and so left its ticket. Each such ticket holds all later writers up for three seconds, so those ran out of time too. The tickets of a node that had died did the same, one after another.

## The fix

A writer that gives up leaves the queue in the background. A ticket names its node, and one that is taken for dead takes that node's others with it. The queue is only a hint, so that can cost a place and nothing more.

## What it cost

A ticket's key has one more part. A writer that stalls at the head of the queue for three seconds costs its node's other writers their places.

## The test

`TestAWriterThatRunsOutOfTimeLeavesTheQueue` and `TestAllTheWritersOfADeadNodeLoseTheirPlacesAtOnce`, in `internal/ledger`. Both were seen to fail without the fix.
In one run each, 150 loads by 48 such loaders took 83 s without the fix, with a stall of half a minute, and 45 s with it.

## Attempts to break it

An independent reader checked by reading that the new deletion by prefix can reach only tickets: a writer is queued only once it has one, so the prefix is never empty. A ticket of the older form takes its table's whole queue with it, which costs only places.
The loads of [C7](C7.md)'s second trial, 64 at a time, met no stall, but they were spread over a thousand tables.
