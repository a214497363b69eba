# H1: A job starves for as long as any older job is running

Kind: crash or hang
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

docs/sharing.md: "So no job starves." A job of the same user and priority as all others got **no task in an hour**, on 2 slots or on 16, between an older large job and a stream of small ones. So did one of lower priority.
That would explain the check's sort that took over 90 s while other jobs finished, but that run's logs are gone. Three things combine (lead/schedule/turns.go):

- `starvingAmong` (line 102) offers the sixteenth to the oldest job that has any wanted work, even if that job holds most slots, or has all the slots that it can use. Nobody behind it gets any.
- `isOverdue` (line 29) leaves out jobs of half a second or more, for which "the links' quota" is meant. But that goes to the largest job, and the rest goes to the smallest.
- Even the oldest job waits long. The quota's debt has no floor, so on two slots one task of 5 s shuts it for 35 s, which fits the map that was paused for 35 s. Six stalled jobs each take 2 s of it for the oldest job's one task: seven tasks of half a second took 12 minutes.

Fix: give the sixteenth to the job that has been passed over for longest, among those that hold no slot and have work to start; charge by time used; bound the debt. By reading, `driver.admit` has no such quota either, so a queued job waits for as long as 32 more urgent ones run.
Evidence: TestBugH1, deterministic. It passes if `starvingAmong` picks, among jobs that hold no slot, the one with the longest `passedOver`; that shifts the shares in two tests and four transcripts of the package.

## The fix

A second quota, of a sixteenth, goes to the jobs that have wanted a slot and held none for ten seconds, the longest wait first (`neglectedTurns`). A task on it is not paused for one time slice, and then leaves it, so its debt is bounded.

The report's remark on `driver.admit` is [M2](M2.md).

## What it cost

Urgent jobs can lose up to an eighth of a site's slots to starving ones, where it was a sixteenth. Three expectations changed ([which](../changed-tests/scheduler.md)).

## The test

`TestNoJobStarvesBehindAnOlderOne` and `TestNoJobStarvesInRandomMixes`; both failed before.

## Attempts to break it

An independent reader ran the test of random mixes of jobs with 300 other seeds, and no job starved.

A second reader played 400 mixes in which jobs of up to 30 users and three priorities come and go, with endless tasks and evictions, against the scheduler with modelled nodes. They found [M192](M192.md), which a later fix had caused,
and nothing else. In 100 further mixes, lower priorities and later deadlines together kept to their eighth of the slots, and users to their equal shares, each within 0.05. Both tests fail without the quota.
