# M3140: One node with a new disk hides a failed load that two absent nodes still keep, and jobs finish without its rows

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's tools, on real processes at 98f67953, from a lead of the tester of the ledger's fixes.

## How it showed

A load failed at a site of four nodes while the ledger was out of reach, and said that jobs would wait. All nodes were killed. The three with the notice stayed down, and the fourth's pointer held jobs, which is the control.
One of the three then started with an empty data folder, as docs/maintenance.md says for a new disk. A job finished with exit code 0, no warning, and a sum of 1, where the files make 101. Once the other two had started, jobs were held again.

## The promise

A failed load holds every job that may read its partitions (docs/waiting.md). A node with an empty disk catches up before it answers. This is not the gap that [M2847](M2847.md) leaves, since a node that is up has the pointer.

## The cause

In `internal/storage/outbox/pointer.go`, `tendPointers` takes any live keeper that lacks the notice for one that has delivered it, and deletes the pointer. `stranded` also stops speaking for the notice as soon as any keeper is up.

## The proposed fix

Drop a pointer only when every keeper that is not removed has answered without the notice, or when one has that still has the disk on which it stored it. For that, put an id of each keeper's outbox folder into the pointer.
`stranded` must likewise count a keeper with another disk as absent. Simply waiting for all three would hold jobs for a node that died after the delivery.

## The fix

This is [M3190](M3190.md), which was found at the same time from an earlier lead. That entry has the fix and the test.
