# M292: A weekly run stands in for the daily one that a site lacks

Kind: wrong answer
Status: fixed

## How it showed, and its cause

Found by attacking the fix of [M263](M263.md), in one process. Every site exported at midnight, and also at noon on Sundays. One lacked Sunday's midnight. Its run at noon counted as one by hand, and so as that day's, and a job finished.

## The fix

An odd time is no run by hand if several sites have it, and one of those lacks the usual run of that period, which another has.

## What it cost

If several sites run by hand at the same round time, and one does so in place of its usual run, it must seal that one. While those partitions are kept, the table is awaited by the quicker beat.

## The test

A new line of `TestARareRunThatSitesHaveInCommonIsNotOneByHand` in `internal/decide/await`, seen to fail without the fix.

## Attempts to break it

An independent reader tried five filters on five daily tables in one process. Both sites had run by hand at 14:00: beside the usual run, in its place at one site (sealed or not) or at both, or as one site's first load.
No job waited. That includes the unsealed one: a site with one run on every day counts as keeping its own hours, so the first run in common still stood in for its usual one, which is [M392](M392.md). Once it had two runs on some day, jobs waited for the run that it lacked.
