# M343: A late copy of a refused drop takes a table, or a column, that was loaded afterwards

Kind: lost data
Status: fixed

## How it showed, and its cause

A tester of the core found it, as the twin of [M335](M335.md). A script dropped a table that did not exist yet, and then loaded it. The drop's first try, which a proxy had held up, then took the table.
A drop names the version that its client saw, but a table that is not listed has none, and a column is dropped from all loads whatever the version.

Reading for its siblings showed that a retry which was sent before a cancel could undo it, since both name the same attempt.

## The fix

The refusal of a drop, a removal or a retry is recorded, and guards the writes of its other copies. For a client that gives up, the drop of a column or of an unlisted table is turned back if a load began after it was sent,
and a retry if the job was cancelled after it was sent (`checkSentAfter` in `ledger/call.go`).

## What it cost

Such a refusal writes to the ledger. The drop of a column, and the retry of a cancelled job, take one more exchange with the node.

## The test

`TestADropWhoseClientSawNoTableSparesOneThatWasLoadedSince` and `TestARetryThatWasSentBeforeACancelDoesNotUndoIt` in `internal/ledger` failed without the fix. M335's test has the case of a column. The tester's script then passed.

## Attempts to break it

An independent tester delivered, on real nodes, the late copies of a refused drop of a table that was then declared and loaded, and of a partition that was then loaded. Neither took anything, and a column was dropped in under a second from a client 150 ms away while three loaders ran.
A second tester delivered late retries and removals whose clients had been killed. A retry did nothing after another retry and a cancel, nor a plain removal after `drain --undo`.
But a forced removal took a site that was back in service (M530), and a retry started a job that had been cancelled once more in between (M531).
