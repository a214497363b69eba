# C16: A drop says "dropped" and has not, if any other write reaches the table at that moment

Kind: broken promise
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

`drop --help`, and docs/reloading.md: "A table's declaration goes with it". The client reads the table's version and then sends the drop. If another site merely begins a load in between, `drop --table` takes the rows but leaves the table, with its columns, declaration and retention. Queries then give empty answers and no error, and the old policy applies to whatever is loaded next. Likewise `drop --load` succeeds and drops nothing, if a drain or a heal has just given the load a new id. The window is a round trip or so, and a drain writes to the table all the time.

Cause: ledger/drop.go:79 and :123 take "the version has moved" for "this is a repeat". Fix: give the drop a request id and note it in the head, so that a repeat is known for certain. Give ErrChanged for any other, and have the client begin again.

Evidence: reproduced 2 of 2 times with bug_C16_test.go.

## The fix

A drop now asks whether its own selection has gained anything since the version that the client read, and no longer whether the version has moved. If not, it goes ahead in full.
The head notes when the whole table was last dropped, so a repeat is known for certain without a request id. A table that has gained rows gives `ErrChanged` and stays whole, and the client begins again.
A load that was moved or healed is found by its old id ([L2](L2.md)).

## What it cost

The format gains `head.DroppedAt`. The drop of a table that gains rows during each of five tries fails, and says so.

## The test

`TestADropThatSucceedsHasDropped`, `TestATableIsDroppedWholeOrNotAtAllAndOnlyOnce` and `TestTheSealOfAnEmptyPartitionIsDroppedOnceWhateverElseChanges` in `internal/ledger`. Each failed without the fix.

## Attempts to break it

On real nodes, rows that had been moved and healed were dropped by their first id and by their first site, and then the table was dropped twice. Each drop did what it said. No race was tried beyond those of the tests.
