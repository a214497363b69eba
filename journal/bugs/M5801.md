# M5801: A follower that catches up moves the watermark past lines that it has yet to load, so a waiting job finishes short.

Kind: wrong answer
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: the follower was stopped for some hours. "Jobs and seals do not wait for lines that the follower has yet to read, so declare a watermark" (docs/loading.md), and "A site's watermark is the time before which it has delivered every row" (docs/waiting.md).

A folder has 3,100 logs, one for each device. Each is in the order of time, all advance together, and the table has `--watermark ts --lateness 15m`. The follower is down from noon until 02:00, and the job for that day waits, as it should.
When the follower returns, it takes 1,000 files at a time, each to its end. Two such batches move the watermark past midnight. The job finishes with 8,200 of 12,400 rows, unmarked and with no warning. Only `braid jobs --stale` shows it later. With the same rows in 100 logs it counts all.
The manual warns of a site that catches up newest first. Here the files are in order, and it is braid's own follower that breaks that order. By reading, a batch also ends at 1 GiB, so a few large logs do the same, as does any outage of the site.
It repeated 5 times in 5.

## The cause

`round.take` in internal/run/follow/round.go stops at `isFull`, and nothing tells the site that more is to come. Between two batches no load is open.

## The fix

Before it loads a full batch, the follower owes its folders, until a round has been through all files. Its standby holds the site's watermark between two rounds (tabledb/follower.go). See [the design](../following-by-ranges.md).

What it cost: jobs wait while a follower has a backlog. The watermark is up to one round later.

## The test

`check/bugs/M5801_follower_releases_jobs_while_it_catches_up.py`, and `TestJobsWaitFromTheFirstBatchOfABacklogToItsLast` in internal/run/follow.
