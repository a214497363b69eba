# M2847: After a power cut, a site's first node to start says after 30 s that no load has failed there, and jobs finish without that load's rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools found it on real processes at a81cffc7.

## How it showed

A load failed at a site of four nodes while the ledger was out of reach, and said that jobs would wait. All nodes were then killed. The other sites and a/4 started, and a/1 to a/3 stayed down for the moment. A job said that site a had yet to say whether a load had failed. After 30 s it finished with exit code 0 and a sum of 1, where the files make 101. Once the three nodes had started, new jobs were held.
In the control all four nodes start together, and the failure holds jobs. It showed in every run of the script, and for four tables of four by hand. Real machines often boot minutes apart, and jobs that waited through the outage are the first to ask.

## The promise

A job is never finished while a site's data is missing, and a failed load holds every job that may read its partitions (docs/waiting.md). Nothing acknowledged is lost in a power cut (promise 36). journal/owed-loads.md admits that a notice is late in this case, but the known issues and the user's documents do not. The argument of M620 does not apply: the notice had all three copies, and the answering node knew that three of four nodes were missing.

## The cause

`askNodes` in `internal/storage/outbox/outbox.go` counts an absent node as silent only during `restartWithin`, which is 30 s. After that, one node answers for a site of any size. M2844 reaches the same rule by the loss of one rack.

## The fix

The tester proposed to wait while any three nodes are away. That was not built: at a site of 400 nodes three usually are, so every job would wait.

Instead, every other live node syncs a pointer with the notice's table and nodes, before the loader is answered (`outbox/pointer.go`). While all three are down, it says that the site keeps a notice of that table.
It drops the pointer when one of them has delivered the notice, or all have been removed. So jobs wait only if there was such a load, and then for as long as it takes.

## What it cost

One small call to each of the site's nodes for each notice, and only while the ledger is out of reach. A paused node delays that by up to 4 s.

One gap is left. If every node that is up was down when the load failed, none has a pointer, and they answer after 30 s as before.

## The test

`TestANodeThatStartsFirstSpeaksForANoticeThatOnlyAbsentNodesKeep` and `TestAPointerGoesWithItsNotice` in `storage/outbox`, and the script of this id in `check/bugs`, which failed without the fix.
