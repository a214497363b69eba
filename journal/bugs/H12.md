# H12: One node whose disk stops answering hangs every job of its site

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

The same promise as H3, and a disk's other common way to die. With one node of five on a frozen file system, 24 of 24 small jobs had not ended after 75 s, and `braid doctor` exited with 0. They ended when it was thawed.
A whole node that is paused is dropped within seconds; this one answers heartbeats, so it is not. In other runs, with the disk of a gateway that carried no link, one job in three hung or none did.
Cause: only tasks that compute are raced. A `Send` (lead/propose.go, "Sends cannot race"), a `Copy` (`repairs.running`, lead/repair.go) and a `Confirm` have no deadline, and the node stays a link's carrier.
By reading, `deal.push` and `Service.copyFrom` wait in the same way, so loads and downloads hang too.
Fix, which mends H3 and H14 as well: each node writes and syncs a small file every few seconds, and leaves its site (or exits) while that fails or takes over some 20 s.
Evidence: reproduced with H12_hung_disk.py, which needs a loop device.

## The fix

Each node writes and syncs a small file every four seconds (`site/health.go`). While that fails or hangs it *stands aside* (`mesh/aside.go`): it breaks all its
connections and refuses new ones, so every other part of braid meets a dead node, which it can already deal with. It still answers questions of health, from which the doctor names it.
It first asks three neighbours, and waits a minute if none has a sound disk. It counts beats and not time, so a pause of its own is not taken for the disk's.

## What it cost

One sync every four seconds on each node, and a new service in wire version 6. Files on a read-only disk can no longer be read through their node. A disk that needs over 20 s for one sync costs its node's tasks.

## The test

`TestANodeStandsAsideWhileItsDiskFailsOrHangsAndLaterIfAllDo` and `TestANodeThatStandsAsideIsAsGoodAsDeadUntilEveryTroubleIsOver` guard the two halves. The reproduction printed BUG before, and is right now.

## Attempts to break it

An independent reader tried to have sound nodes taken out, on a heavily loaded machine. A whole site was paused for 25 s, single nodes were paused sixteen times for 3 or 4 s, and a site was cut off for 20 s:
no node stood aside or turned private. All three disks of a site were then frozen together. After 30 s none had stood aside. In a freeze of 75 s they did, and a query ended within 2 s of the thaw.
A changed address and private nodes were only read about in the code, and not tried.

A second reader ran thirty busy loops on the three cores of seven nodes for a minute and a half. One query outlasted its 70 s and the next took 30 s, but no node stood aside or turned private.
Nor did any when all three disks of a site took 4 s for each sync. One disk that was only slow did break it: see [M185](M185.md).
