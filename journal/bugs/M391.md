# M391: At a site that is cut off, a wrong clock lets a success make good a later command

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The engineer who fixed [M319](M319.md) found it by reading. The table's versions stand still at a site that is cut off, so only times order its commands, and each came from the clock of whichever node was asked.
If a patient loader had its time from a node whose clock was ahead, its success made good a command that began later at another node, met a newer file and failed. A clock that was set back between the two did the same.

## The fix

The times come from a Lamport clock of the site (`outbox.Now`). Up to five nodes keep the latest time that was given on their disks, and the next is later than any that most of them know.
While the clocks are right, that is simply the time. A failed load counts from no earlier than its command's time, even if a node with a slow clock opened it.

## What it cost

Each load makes four rounds of calls to up to five nodes of its site, and two of those rounds sync a small file. That was not measured. A round waits for most of them, and for a second at the most, so one paused node delays a load only at a site of two.
After a clock has been ahead, the site's loaders are given that time until the right clocks reach it, and `braid loads` shows it as the beginning of their announcements. A time that is over two days ahead is forgotten.

A node that hears from none that knew the last time goes by its own clock, since a loader that it turned away would leave no sign at all. That is [M394](M394.md).

## The test

`TestALoaderGoesByTheSitesTimeAndNotByOneNodesClock` in `internal/serve/service` and `TestALoadThatANodeWithASlowClockBeganIsNotMadeGoodByAnEarlierCommand` in `internal/ledger`, both seen to fail with the fix undone,
and `TestTheSitesTimeOnlyMovesForward` in `internal/storage/outbox`. No real clock was wrong: the tests give the site a time that is an hour ahead.

## Attempts to break it

An independent tester paused the other two sites, began a patient load through a real node whose clock was three hours ahead, and let a later one fail through a right node. A job waited for the later one's file, though the first succeeded.
Failed loads were also made good by a repeat through a node with another clock, in both directions, and from another folder.
