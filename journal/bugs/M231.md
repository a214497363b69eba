# M231: A slow node stands aside though its site cannot do without it

Kind: broken promise
Status: fixed

## How it showed, and its cause

The fix of [M185](M185.md) caused it. One node's syncs were delayed by 4 s, in three clusters of real processes, and it stood aside for good each time.

- At a site of three with another node dead, loads failed with "a split needs 2 nodes of a, and only 1 could store it".
- At a site of two whose other node had lost its files, no query of them ended.
- It had a vote, another site was dark, and only its data disk was slow. The ledger lost its majority.

It asked only whether the neighbours that answered were well. A node that is slow is still better than none.

## The fix

The node also asks its lead (`CanBeSpared` in `mesh/aside.go`). That wants it while any other node of the site is absent, a job lacks a file there, or the other voters that serve are no majority.
A node that has left returns when it is told so twice in a row. If that is within a minute, it bears four times as much before it leaves again. Before, it went out and in again with each change in its neighbours' answers.

## What it cost

Two fields in the question of health, in wire version 7. A slow disk holds up its site, as it did before M185, for as long as another node there is down and not removed.

## The test

`TestASlowNodeCannotBeSparedWhileItsLeadLacksAnything` in `internal/mesh` and `TestASlowNodeThatIsNeededOffAndOnDoesNotFlap` in `internal/run/site` fail without the fix. `TestAVoteIsNeededOnlyWhileTheOthersAreNoMajority` has the ledger's part.
All three clusters were run again, and their loads and queries succeeded.

## Attempts to break it

An independent reader had a slow node stand aside at a site of three, and then killed another. The slow one was back within 10 s, and no load or query failed. With two slow nodes of three, neither left.
By reading, the cost above is the usual state of a site of hundreds of nodes, where some node is nearly always down. Drain a slow node there. With the fix undone, its test failed.
