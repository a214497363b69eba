# F17: A day that has vanished from an attached site, or that nobody has loaded for eleven days, is neither awaited nor warned of

Kind: wrong answer
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

The brief says that a job is never finished while a site's data is missing. Two sites have attached and sealed a day. Its folder then vanishes at one, where it was the oldest, as under a shorter lifecycle rule. A job that names the day has half its rows, with exit code 0 and no warning, although braid had listed those rows. Second, every loader stopped 15 days ago, and a job on yesterday gives 0. docs/sql.md promises a warning when "a site has stopped within the last 90 days", and there is none.

The listing forgets the day, so the site's history seems to begin later (await/late.go:241). Record vanished dates, as a drop at one site does. Candidates end ten days after the newest date (await/calendar.go:234); add the dates that the filter names.

Reproduced 3 of 3 times with F17_vanished_day_goes_unnoticed.py. B17 is related.

## The fix

A listing notes in its attachment the partitions that had rows and have no files now (`attach/vanished.go`). A job that may read one waits until files are back, `braid attach` is repeated, or the site seals it anew. So does a job on a sealed or marked partition that has lost some of its files, with none in their place. In any other partition, to remove a file is still a correction.

The second case is mended by [waiting for every date that a job may read](../waiting-by-default.md).

## What it cost

After a partition is removed on purpose, `braid attach` must be repeated. So must it every day under a lifecycle rule, unless the jobs' filters rule those days out. The attachment's record has two new fields.

## The test

`TestAnAttachedPartitionThatVanishesHoldsTheJobsThatNeedIt` in `internal/run/attach`, seen to fail without the fix.

## Attempts to break it

An independent reader got two short answers. When the oldest day vanished at the only site that had it, a job without a lower bound finished with a mere warning; it now waits.
When two of a sealed day's three files vanished, a job finished without any; `TestAFileThatGoesFromAPartitionWhichWasCompleteHoldsTheJobsThatNeedIt` now guards that. Both tests were seen to fail.
For a partition that comes back file by file, see [M133](M133.md) and [M264](M264.md).

A seal cannot stop later changes of attached files, since braid has no say over that folder. A file that is added or rewritten after the seal is a correction: every later job lists it, so its answer is that of the
files as they are. An earlier job was right for the files as they were, and nothing showed that more would come. Only a loss is a sign of missing rows, and that holds jobs.
