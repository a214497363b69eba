# M120: An output is published on the word of a node that is being removed

Kind: lost data
Status: fixed

## How it showed, and its cause

Found by the [audit of deletions](deletions.md), as a sibling of [M24](M24.md). A node's removal reads back the outputs that are published, and the write that publishes guarded sites alone. In a cluster of one site,
a node could confirm a part's only copy and die, and be drained and removed before that write arrived, or just after the removal had listed the outputs.

## The fix

A site's confirmation names the nodes that it rests on, and so does the site that stores a large manifest. The write that publishes guards their decrees. It is refused if one has been removed, and the parts are then
confirmed again. For one that is draining it writes `gained/<node>`, which makes the removal check again (`ledger/leave.go`). A lead prefers nodes that stay, so a steady stream of jobs does not hold a removal up (`lead/confirm.go`).

## What it cost

A confirmation carries the names of some nodes, and the write has a guard for each. While a draining node has a part, its site waits for the other holder's answer too.

## The test

`TestANodesRemovalAndAnOutputThatCountsOnItNeverBothSucceed`, in `internal/ledger`, which was seen to fail without the fix, and the transcript `internal/decide/lead/testdata/confirm`.

## Attempts to break it

An independent reader ran two streams of jobs and a loader at a real cluster of one site and five nodes. Meanwhile one node was drained and removed, another was drained, put back, killed during its second drain and removed,
and a third drained for two minutes. All 196 jobs finished with the right rows, the slowest in under 10 s, all 36 loads were there, and each removal took 3 s at most. No publication was refused, so the race itself did not occur.
