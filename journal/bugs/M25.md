# M25: A load is confirmed on the word of a node that is being removed

Kind: lost data
Status: fixed

## How it showed, and its cause

A sibling of [B1](B1.md). A node's removal went through committed loads only, and a commit counted any live copy. So a load could be committed whose only sound copy was on the node that had just been let go.

## The fix

A commit counts no copy on a node that the ledger has as draining or removed, and its write fails if another has begun to drain since (`ledger/leave.go`). The loader then asks again. The removal of a node that is up
also has the other copies of its files of open loads read back.

## What it cost

Two more reads at the nearest voter for each load. At a site of two nodes of which one drains, a load waits while the other is down, and fails if that lasts.

## The test

`TestALoadIsNotCommittedOnTheWordOfANodeThatHasBegunToDrain`, in `internal/ledger`; `TestALoadIsNotConfirmedWhileOnlyADrainingNodeHasIt` and the open load of `TestWhatALeavingNodeHasIsReadBackWhateverItsLeadLists`,
in `internal/serve/membership`. Each was seen to fail without the fix.

## Attempts to break it

An independent reader loaded a file while one of a site's three nodes drained, then corrupted a second, removed the first, and corrupted the third. Every row was still there. The race with the commit was only read, and its guard covers every decree of the site.

A second reader loaded without pause while two of a site's five nodes were drained and removed, one of them killed on the way ([M120](M120.md)). No load failed, and none was lost.
