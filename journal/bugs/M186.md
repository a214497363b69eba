# M186: A node that kills its tasks after they have started fails large jobs

Kind: broken promise
Status: fixed

## How it showed, and its cause

An attack on [H13](H13.md). Every kernel at one node of three was killed once it had used a quarter of a second, as by a machine that is short of memory. An idle child lives there, so the node passed its check.
A job "failed 6 times, last on a/3" after 17 s. That node was always free, and work avoided it for only a second.

## The fix

Work that has crashed on a node is not started or raced there again while the site has a node on which it has not (`untried` in `lead/schedule/dispatch.go`).

## What it cost

A task that crashes wherever it runs waits for a slot at other nodes, so its job fails later. The sick node is still given each task once.

## The test

The transcript `lead/testdata/one-node-crashes` fails without the fix.

## Attempts to break it

An independent reader killed each new kernel at two nodes of three once it had used a quarter of a second, while an endless job held every slot. Two urgent jobs finished, each in under 10 s.
Jobs whose tasks also ran out of memory at the third node failed after six crashes, as they should. With the fix undone, its test failed.
