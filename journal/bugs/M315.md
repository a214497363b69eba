# M315: A success that reaches a paused node makes good a command that began after its own

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by playing the suspicion in [M261](M261.md), on the ledger in one process. Two commands overlapped on one folder. The second met a new file and failed. The first then reported its success, and the report was
given the time that a node would work out after a pause with the request unread. The first command so seemed the later one, and the second's file was no longer owed.

## The fix

An announcement keeps the earliest beginning that any of its notices gave, and a success or a refusal counts from that (`Notice.beganBy`). The first notice is answered before the search for files begins,
so its time is early enough however long it took. The fix of [M319](M319.md), which that left, has since replaced this rule and its test.

## What it cost

Nothing.

## The test

`TestANoticeThatWasLongOnItsWayDoesNotMakeGoodALaterCommand` in `internal/ledger`, seen to fail without the fix. It pauses no real process. Its author tried to break the fix, and found M319.

## Attempts to break it

An independent reader has only read the change, and found nothing.

An independent tester then ran two commands on one folder six times at a site of three real nodes, the second with a new bad file, and paused one node for nine seconds. In four of them the first command was still running at the pause.
The job waited for the bad file each time. It is not known whether a report of success ever lay unread at the paused node, so this may have missed the very case.
