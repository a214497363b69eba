# M392: A run that sites have in common stands in for the usual one of a site that loads once a day

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The reader who attacked the fix of [M292](M292.md) found it, in one process. Two sites exported at midnight, and on one day both also ran at 14:00. One of them lacked that day's midnight, and a job finished without it.
That site still had one run on every day, so it counted as keeping its own hours. There was a sign, since the other site had both runs. A run in common that was not at a round time, such as 14:07, was not noticed at all.

## The fix

A site that loads once a day still owes its usual hour if its one run of that day is one that another site made besides that hour, and not on the days next to it (`Calendar.hasOnlyAnExtraRun`).
A site that merely ran late, alone or beside one that has every hour, owes nothing. Runs in common now count at any time of the hour (`hidesUsualRun`).

## What it cost

What M292 already says: a site that runs in common with others in place of its usual run must seal that one, and the table is awaited by the quicker beat meanwhile.

## The test

`TestARunInCommonDoesNotStandInForTheUsualOneOfASiteThatLoadsOnceADay` in `internal/decide/await`. Its first two stories were seen to fail without the fix.

## Attempts to break it

On real nodes, an independent tester gave two sites 25 midnights and a run in common at 14:00, 14:07 or 00:30, and left out that day's midnight at one. Jobs on that day and without a filter waited each time, and the latter ran once it was loaded.
Sound tables with such a run, and one with a site that ran three hours late, held no job.
