# M710: After a restart, a small site says that it keeps no notice of a failed load

Kind: wrong answer
Status: fixed

## How it showed, and its cause

It was a lead from reading the code, and the engineer who fixed [M590](M590.md) showed it in one process. A load fails at a cut-off site of two nodes while one is down, so only the other keeps its notice.
The first node starts again and, before it has heard from the other, answers that the site keeps nothing. A job would then finish without the load's files.
A site did without the answers of two nodes, since a notice has three copies. But it has fewer if fewer nodes were known to be up, and the missing ones were never made. So the same could happen later, while the only keeper restarted.

## The fix

The node that took a notice copies it to others as they come up, until it has three copies (`Outbox.spread`). And for its first 30 s, a node that has the answers of fewer than three nodes waits for any that it has not seen go down.

The limit in [owed-loads.md](../owed-loads.md#what-cannot-be-known) stays: nobody can tell of a notice while all the nodes that ever had it are down.

## What it cost

If a node starts while another stays down, and fewer than three of the site's nodes are up, jobs publish, and seals and `braid forgo` there succeed, up to 30 s later. No format or protocol has changed.

## The test

`TestANodeThatHasJustStartedDoesNotAnswerForASmallSiteAlone` and `TestALetterIsCopiedToANodeThatComesBack` in `internal/storage/outbox`, both seen to fail without the fix. Neither runs a job, and the case was not played on real processes.

## Attempts to break it

Another tester restarted one of two real nodes while the other stayed down. A seal and a job each waited 27 s and then succeeded, where they had taken under a second, and a load did not wait.
The run under faults in [M590](M590.md) found nothing either. It cut off no site, so the bug's own case has still not been played on real processes.
