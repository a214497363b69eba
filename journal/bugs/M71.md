# M71: One node that can dial no neighbour but its lead can hang a job

Kind: crash or hang
Status: fixed

## How it showed, and its cause

This is the fault of [I3](I3.md) turned round. The node's port is open and it hears its lead, so none of its checks fails, but it can fetch no file from the other nodes.
In two of ten fresh clusters the first job then waited for as long as it was watched, up to a minute, with "0 of 1 groups are done" in its last stage. Killing that node ended the wait, the one time that it was tried.

A task that fails to fetch is tried again, but a send can run only on its link's carrier, and nothing made that node give the link up. Inside a site there was only one way to a node.

## The fix

A node whose connection to a live neighbour's port is not taken reaches it through the lead, or through another neighbour (`pathsInside` in `mesh/route.go`). That serves every kind of call, and also a fault between just two nodes.
A node that can dial no neighbour at all stands aside: see [M180](M180.md).

## What it cost

While the fault lasts, those bytes pass a third node. If packets are dropped and not refused, one connection in every 30 s first waits 1.2 s.

## The test

`TestANodeThatCannotDialANeighbourReachesItThroughAnother`, for every pair of three nodes, fails without the fix. The reproduction is right.

## Attempts to break it

On real processes, the node was barred from only two of its three other neighbours, by a rule that prohibits the route. Six jobs finished. Dropped packets were not tried.
