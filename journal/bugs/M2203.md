# M2203: files that a node fails to delete once stay on its disk until it restarts

Kind: other promise
Status: fixed

## Who found it

The tester of the core, in a recorded run under faults with the seed 2202.

## How it showed

One node's disk was read-only for eight seconds. After everything had been dropped, that node still had nine parts of outputs. Its log said "delete files; will try again", and it never did.

The script drops a table during such a spell. The table's files were still there after eight later drops had been carried out, and after 200 s more. They went when the node was restarted. It shows every time.
No answer is wrong. But dropped rows stay on the disk, perhaps for months, and the node no longer counts the room that they take.

## The promise

Promise 24: leftover files are deleted, and once all is dropped, every store is empty.

## The cause

`Store.end` (internal/storage/store) takes the hold out of the index, and tells the watchers that it has gone, even if `unkeep` or `removeIfUnheld` fails.
So neither the node nor its lead knows of the file any more, and nobody asks again. Only a restart finds it.

## The fix

The store remembers each hold whose deletion has failed, and tries again every five seconds (`store/undeleted.go`). It takes the file's lock, and spares whatever has been held again.

## What it cost

One timer on each node.

## The test

`TestAFailedDeletionIsRepeatedUnlessTheFileIsHeldAgain` in `storage/store`, and the script of this id in `check/bugs`, which failed without the fix.
