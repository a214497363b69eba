# M7600: A follower beside a writer that always has a compressed file open never ends its backlog.

Kind: other promise
Status: fixed

## Who found it

The tester of the new follower, at 7859b060.

## How it showed

After a backlog or a long stop, all jobs waited for as long as that writer ran. The new follower brought this bug.

## The cause

It said that it had caught up only after a round in which no file waited.

## The fix

It now awaits only the files that waited when the backlog ended (`awaits` in run/follow/report.go). It cost nothing.

## The test

`check/bugs/M7600_*.py`, and `TestFilesThatComeAfterABacklogDoNotKeepJobsWaiting` in internal/run/follow.
