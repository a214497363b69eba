# M3266: At a site of three nodes, one that returns with an empty disk says after 30 s that no load has failed, and jobs finish without its rows

Kind: wrong answer
Status: open, a race

## Who found it

The tester of the operator's tools, on real processes at dfaaaf3e.

## How it showed

This is [M3190](M3190.md) at a site without a fourth node. A load fails while the ledger is out of reach, and all three nodes keep its notice. All are killed, and one returns with an empty disk.
A job waits for 30 s, and then gives a sum of 1, where the files make 101, with exit code 0 and no warning. In the control that node keeps its disk, and reports the failure. It showed in every run.
The job reads only a day of which the site has no other rows, in an `--irregular` table. A job that needs the site's files would wait for those.

## The promise

A failed load holds every job that may read its partitions (docs/waiting.md). A node that comes back with an empty disk catches up before it answers. Two copies of the notice are whole.

## The cause

The fix of M3190 rests on pointers, and here no node has one. In `askNodes` (storage/outbox/outbox.go), a node waits for unseen neighbours only during `restartWithin`, even if its folder is new.

## The proposed fix

Mark a new outbox folder at a node that is not its site's first, as [M3261](M3261.md) proposes. Such a node does not count in `answered`, and does not answer for its site alone,
until it has heard from all but fewer than two of the site's nodes that are not removed. It then holds jobs only at a site that has lost one disk and lacks two more nodes.

## Why it is open

No fix has been tried, for lack of time. The fix of [M3261](M3261.md) lets a node tell that it has not caught up, but uses that only for pointers.
Using it in `askNodes` would hold the jobs of every table. A node that has just been upgraded, or has just joined, looks like one with a new disk, so a small site with two nodes down would then answer no job until they return or are removed.

The bug itself is no race. It is marked as one because its script shows it only if the job finishes before a deadline, which a slow machine can miss.
