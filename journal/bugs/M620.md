# M620: A load that fails on a machine without a network says that jobs will wait, and they do not

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A tester of the core found it on real processes. One machine of a site of three lost its network, and a loader on it reached only that machine's node. It failed, and said that jobs would wait. A job elsewhere finished without its rows, and a seal passed.
The notice had one copy, while the site's other nodes answer for it without up to two silent ones.

## The fix

The loader's error now says that the failure may hold no job and stop no seal, whenever the notice has fewer copies than the site could keep (`IsScarce` in `outbox/outbox.go`). The node copies it to the others as soon as it can ([M710](M710.md)).

**Only the false word is mended. A job still finishes while that node is away, and no fix for that is possible.** Nothing has left the machine, so to the rest of the cluster it is the same as one that has died with no load. To wait for it
is to let one dead machine in a thousand hold every job, which the brief forbids. It is the case of a loader that reaches no node, and the README names it with that among the things that braid cannot know.

## What it cost

Nothing.

## The test

`TestALetterIsScarceOnlyIfMoreOfTheSitesNodesCouldKeepIt` in `internal/outbox` guards the count. The tester's script, which accepts a wait or such an error, failed before the fix and passed after it.
