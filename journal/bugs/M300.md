# M300: A job hangs if a map crashes after a node has been cleared for its combine

Kind: crash or hang
Status: fixed

## How it showed, and its cause

The second mend of [B13](B13.md) caused it. It keeps a stage's maps off the cleared node while another node can take them. A map that has crashed is kept off the nodes where it did, while the site has another.
Each rule counted the node that the other forbade. So at a site of two nodes, one crash of a map left it with nowhere to run. Nothing was refused, so the job neither ended nor said why it waited.

## The fix

A node where the map has crashed does not count as one that can take it (`keepsOff` in `lead/schedule/clear.go`).

## What it cost

That map's file lies on the cleared node, and may leave too little room for the combine. The job then fails as it did before the mend.

## The test

`TestAMapThatCrashesOnEveryOtherNodeMayUseTheClearedOne` had not combined after ten simulated minutes without the fix.

## Attempts to break it

The 400 random cases in [B13](B13.md) were run with it, by its author. An independent reader ran 72 more with the real lead and two to four scripted nodes, with up to three crashes, on the cleared node too. None hung.
In 66 the job combined. In six, all with two nodes and at least two crashes, it was told that it lacks space, which is the cost above.
