# M319: A success that a paused node reads after its announcement has ended makes good a later command

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The author of the fix of [M315](M315.md) found it by attacking that fix, and showed it on the ledger in one process. Two commands overlap on one folder, and the second meets a new file and fails. The first reports its success to a paused node,
and then to another. If the paused node wakes and passes the report on, the announcement that knew the command's beginning is gone. The report makes the command seem younger by the length of the pause,
and the second's file is no longer owed. By reading, the same holds at a site that is cut off, if the success reaches the ledger before the command's first notice.
The second command must have begun before the first committed, and within the pause's length of the first's beginning.

The cause is that each request said how long ago its command began, and the node that read it worked out the time.

## The fix

The node that gives a command its id also gives it the time, and every later request repeats that. So it no longer matters when a request is read, or how often, and the special rule of M315 is gone.
The time is the site's and not one node's: see [M391](M391.md).

The ledger's revisions already order the commands of a site that is in reach, but they stand still at one that is cut off. We also considered having a success name the commands that it saw when it began.
A site that is cut off and has no voter cannot see the failures that the ledger already has, so a repeat that began there would not have made them good.

## What it cost

The protocol changes, and the wire version is 8. `took` is gone from `AnnounceLoadRequest` and `BeginLoadRequest`, and `LoadCommand.began` and `Load.time` are new. A loader of an older release is refused, and is told why.

## The test

`TestASuccessThatIsReadLateDoesNotMakeGoodALaterCommand` in `internal/serve/service`. All three cases were seen to fail when the node takes the time at which it reads the request. The old reproduction gave the ledger two beginnings for one command,
which no request can do now, so this test [replaces it](../changed-tests/third-floads.md). No real process was paused.

## Attempts to break it

An independent tester put a proxy before a real node, and held up a loader at each of nine points in its exchange, while a second command on that folder met a bad file and failed. The held bytes were delivered after both had ended.
A job waited each time, and one repeat then released it with the right sum. No node was paused.
