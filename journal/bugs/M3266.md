# M3266: At a site of three nodes, one that returns with an empty disk says after 30 s that no load has failed, and jobs finish without its rows

Kind: wrong answer
Status: fixed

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

## The fix

The outbox is gone. A failure is a write to [the site's log](../site-ingest.md), and a site answers a job only through that log's leader. So a node that has missed the write, or has lost its disk, cannot answer for its site.

## The test

The reproduction's failing load now brings a new column, since a plain load no longer needs the ledger.
