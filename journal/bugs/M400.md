# M400: A file that is renamed while its location is listed is left out, if it is new or is renamed again

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A reader of the fix of [M281](M281.md) found that a file which is renamed during each of two listings in a row looks deleted. The engineer who took that up found that one rename is enough for a file
that no job has seen yet: the listing then equals the last, or the next shows what seems a mere arrival. A walk misses a file that moves from where it has yet to go to where it has been, and so do a store's pages.

## The fix

A folder is walked again, reading only names and the directories' change times, until a walk finds nothing changed (`origin/walk.go`). The names are then those of one instant. If files never stop coming, ten walks in a row
that find only new ones are enough. If files never stop going, jobs wait and say why.

A store has no such times. Its first listing is now treated as one that has lost files: it is taken only if the next has just the same (`attach/settle.go`).

What no listing can see is [M402](M402.md).

## What it cost

Each listing of a folder reads its directories twice, or up to 30 times while they change; each file is still opened once. A store is listed twice for each job even if nothing has changed, and three times while objects arrive.

## The test

`TestAFileThatMovesBehindAListingIsListed` and `TestAFileThatNeverStopsMovingIsNotTakenForGoneOrForTwo` in `internal/source/origin`, and `TestAnObjectThatMovesBetweenAStoresPagesIsListed` in `internal/run/attach`, all seen to fail without the fix.
On a real node, a file was moved back and forth every 2 ms for the first second of each of 15 jobs. Two were short without the fix, and none with it.

## Attempts to break it

On a real node, an independent tester moved a new file, or its directory, among two or four places every 1 to 50 ms as each of 60 jobs began. None was short or doubled: 20 were right, and 40 failed and said that the file had vanished since it was listed.
Six jobs beside a steady stream of new files had every file from before they began. No store was tried.
