# M394: A wrong clock can still misorder two loaders, or a loader and a job, if no node of their site was up for both

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The author of the fix of [M391](M391.md) found it by attacking that fix, and showed the two times in one process. It takes all of these together. A site is cut off. A patient loader gets its time from a node whose clock is ahead.
A second loader of that folder then hears only from nodes that the first did not reach, meets a newer file and fails. The first goes on to succeed. The second seems the earlier command, so its file is no longer owed.
A job's pin is ordered no better ([M323](M323.md)). If every node that knew a load's time has stayed down, the site's time seems too early, and so the load seems to have begun after the pin. The job then finishes without it.
By reading, the same happens if those nodes have restarted with their clocks set back by less than they were down.

## What was tried

M391, which holds whenever one node has answered both loaders. Without such a node, the records are the same as if the clocks were right and the second had failed first, and then the success is a repeat that must release the jobs.
So no rule serves both. The site could refuse a loader while most of its nodes are silent, but that loader's files would then leave no sign at all.

A second attempt had each time name its nodes, and was undone. `outbox.Now` gave the nodes that it had asked for the last time, and those that had synced the new one. The loader repeated both lists in new fields of `LoadCommand`, and the ledger kept them in `Run`.
A success made good a failure by their times only if a node that had synced the success's beginning had been asked for the failure's time. In a test of the service with the lists given by hand, that kept the failure owed when the clock was wrong and no node was shared.
It kept it owed just the same when the clocks were right and the repeat was sound. So the question was how often two loaders share no node. That was counted in one process, at sites of 2, 3, 4 and 7 nodes:

| The second loader asks | Pairs with no shared node | After [M556](M556.md) |
|---|---|---|
| while all nodes are up | 0 of 120 | 0 of 120 |
| a node that has restarted this moment | 10 of 12 | 0 of 12 |
| that node, once it knows the others | 4 of 120, all at the site of seven | 0 of 120 |
| while all nodes are up, and their syncs are held for over a second | not counted | 4 of 4 |

The restarts showed a bug of their own, which is fixed. The last row is why the attempt was undone. Disks that are busy with loads can be that slow, and a sound repeat at a cut-off site would then leave jobs waiting for an operator, with every node up and every clock right.
A loader could wait for the syncs however long they take, but one that is killed meanwhile leaves no sign at all. By reading, the attempt also left holes: a node that has lost its disk keeps its name but not the time, and the record of a dismissed search has no list.

Since [M590](M590.md), a loader is recorded before it waits for the time, so it could now wait for those syncs. The second attempt has not been repeated with that, and its other holes would remain.
A loader that is killed while it still has only a hurried time is a case of this bug, since no other node may have answered it.

Nothing was built for the pin. It would have to count as later than a load unless a node that knew the load's time has been up ever since. A node's restart could then bring back M323's needless restarts of jobs, which can fail them.

## The test

`check/bugs/testdata/internal/storage/outbox/bug_M394_test.go`, which was expected to fail. `TestBugM394` shows the two loaders' times, and `TestBugM394_Pin` those of a load and a pin, with the node down. Neither runs a job.

The pin's half cannot arise since [provisional pins](../provisional-pins.md), which compare no times. `TestBugM394_Pin` went with `outbox.TimeAt`'s last caller, and `TestAJobDropsAProvisionalPinWholeForADelayedNotice` gives its notices no time at all.

## How it was closed

[A failed load is a debt of named files](../debts.md), and a command pays by path only what it had read before its search. The loaders' clock is deleted, and the test of its two times with it. A pin is not compared with a load's time either: see [provisional pins](../provisional-pins.md).
`TestASuccessMakesGoodOnlyTheFailuresThatBeganBeforeIt`, `TestASuccessMakesGoodOnlyTheCommandsWhoseSearchHadEnded` and `TestASuccessThatIsReadLateDoesNotMakeGoodALaterCommand` hold the order, and none of their notices has a time.
