# M3261: A later load at a keeper with a new disk ends the wait for an earlier failed load, and jobs finish without its rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, on real processes at dfaaaf3e. [M3190](M3190.md) names the case as one that its fix leaves.

## How it showed

A load of 4 January fails at a site of four nodes while the ledger is out of reach. Its three keepers are killed, and one returns with an empty disk. A load of 5 January is tried there before the ledger is back.
Once the ledger is back, a job on 4 January gives a sum of 1, where the files make 101, with exit code 0 and no warning. The fourth node has deleted its pointer. The control's table, without the later load, holds jobs.
It showed in every run. An hourly loader makes such a later load by itself.

## The promise

A failed load holds every job that may read its partitions (docs/waiting.md). A node that comes back with an empty disk catches up before it answers.

## The cause

`Outbox.delivered` (storage/outbox/outbox.go) is kept by table. So `hasDelivered` (pointer.go) declines the pointer to a notice that this keeper has lost, once it has delivered any other of that table.

## The fix

A keeper gives its word on a pointer only once it has caught up (storage/outbox/catchup.go): it has seen each of the pointer's other keepers keep nothing, so whatever it lost has been delivered.
Until then it answers `outbox.Point` with an error. Once it has seen that of its whole site, it writes the empty file `outbox/caught-up`, so that a restart does not cost it its word. Earlier releases ignore that file.
A pointer also goes, as before, once no keeper is down and none has the notice. So a site that has only replaced disks does not wait.

To keep this only in memory would cover old disks too. But after a power cut from which one keeper never returns, two sound keepers could then not end the wait.

## What it cost

A node with a new disk, or just upgraded, asks each node of its site for its list until that is empty. While a keeper is down, jobs on the table wait if no other keeper has caught up. The log names the nodes to start or remove.
A disk that is put back from an older copy has the file, so it is still believed as in M3190. A site without a fourth node has no pointers, and this fix does not help it.

## The test

`TestALaterNoticeAtAKeeperWithANewDiskDoesNotEndAPointer` fails without the fix. `TestKeepersWhoseNewDisksHaveCaughtUpEndAPointerAfterARestart` guards against a wait without end. The tester's script was replayed by hand.
