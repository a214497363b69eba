# M102: One full disk at a site of three nodes refuses all its loads

Kind: broken promise
Status: fixed

## How it showed, and its cause

Seed 9101 of the recorded check, `--with sick`. Another program filled one node's disk, and every load at that site was refused with "a split needs 3 nodes, and only 2 could store it".
With that node dead the loads succeeded. `deal` excused one copy for a node that is down, and none for a node that is full.

## The fix

A full node is excused as one that is down (`enoughBeside` in `deal/deal.go`), and the lead adds the third copy when there is room.
At a site of two nodes the load is still refused, with the reason. Disks tend to fill together, and the site's newest input would stay on one disk until somebody made room.

## What it cost

Input that is loaded meanwhile has two copies.

## The test

`TestOneFullDiskIsExcusedButNeverDownToOneCopy` fails with the old count. A load beside a full disk, in a real cluster, was refused before and succeeds now.

## Attempts to break it

An independent reader filled one disk of three with real processes, and a load succeeded. With two full it was refused, and its repeat succeeded once one had room. When the first had room too, the doctor was soon content.
The other two nodes were then killed, and the one that had been full gave both loads' rows, once each. With the fix undone, its test failed.
