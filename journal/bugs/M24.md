# M24: An output is published on the word of a site that is being removed

Kind: lost data
Status: fixed

## How it showed, and its cause

A sibling of [C4](C4.md). The removal's write guarded rows and loads only. A manifest that was written between its check and its write, or after it, could count a copy at the removed site, or both of its copies at two such sites.

## The fix

The write that publishes guards the decrees of its sites (`ledger/leave.go`). It is refused if removed sites leave a file short of copies, and the driver then has the parts confirmed again. For a draining site it writes
`gained/<site>`, and the removal demands that this key is as it was before the outputs were checked. `braid remove` then checks again by itself.

## What it cost

One more read at the nearest voter for each job, and one more for each request to remove.

## The test

`TestASitesRemovalAndAnOutputThatCountsOnItNeverBothSucceed`, in `internal/ledger`. It was seen to fail without the fix.

## Attempts to break it

An independent reader went through both orders of a publication and a removal, by reading. Each write guards a key that the other changes, so the second is refused. No race was played.

A second reader retired a site of three, and one of two, while jobs were submitted at it and at another without pause. Every job that was accepted finished with the right rows. The same gap for a node is [M120](M120.md).
