# Telling an old disk by seat and by era

## The problem

A member's mark orders the copies of one seat. Seats are random numbers, so nothing ordered a copy of one seat against another ([T1](bugs/T1.md), [Z8](bugs/Z8.md)).
And revisions order a node's memory of one ledger, but not that of two restored ones ([M2305](bugs/M2305.md)). The options below were weighed by reading. Only the chosen ones were built, and none was timed.

## The disk

| Option | Outcome |
|---|---|
| Another seat in `ledger-mark` proves the disk old, unless its own seat has never run | A copy from just after `init` or `restore` has never run, and its member is the only voter. That is the worst copy to let through |
| Keep every seat in `ledger-mark` | A copy from the moment when a seat ended has that seat's last mark, and passes. The file also grows |
| Write `ledger-mark` when a seat is taken | The two folders cannot change together, so a crash between them makes a sound restore look old. A node that cannot write there would lose each seat at its next start |
| **The new seat's folder records what the memo said** | It is written with the seat, so no crash comes between. The memo is then either unchanged, or names this seat, or proves the folder old |

Folders of earlier releases lack the record. They need none once their member has run, since the memo then names their seat. A restore that has not been started is known by an era above the memo's, and gets its record at the start.

The first guess was that any `ledger-era` above the folder's proves it old. But a node may have met a restore that the operator then gave up, and would lose every later seat at each start. So the record has the era too.

## The memory

| Option | Outcome |
|---|---|
| Key each cache by etcd's cluster id | It mends the caches, but not the watches, nor `Ledger.Follow`, which waits for a revision that may never come. Each new cache would have to remember it |
| Raise revisions by the era, so that they always rise | Versions would pass 2^53, which JSON's readers round |
| The node exits | A node without a supervisor stays down. That can happen by the manual too, if old members form a quorum just before they hear of the restore |
| **The node replaces its process** | One rule covers all that it remembers. It applies only from the second restore on, since the first raises every revision |
