# T2: A site that `--allow-partial` left out is read by a later stage

Kind: wrong answer
Status: fixed

## How it showed, and its cause

The tester of the core found it at `571efa79`. This is that report, so the paths and the promises' numbers are of that time.

Wrong answer. One ordinary fault: a site is late and dark, and comes back while the job runs. Promise 1, and "left out altogether" in docs/analysts.md.

The job is pinned without site c. Once c is back it reduces some groups, so it gets a share of the next stage. If that stage also scans a table, c adds its own rows to that scan, and to no other.
A query whose two counts are equal on any input gives 1,000,000 and 800,000, with exit code 0, while `wait` says that none of c's rows were read. Both should be 800,000. It repeated 2 times in 2.

Cause: `Ledger.PinnedBy` (ledger/reading.go) passes an empty `Job` for a first attempt, so the lead never sees `Partial[].LeftOut`, which the driver does see. Fix: have the feed say, for each table, which sites hold its input, and let a lead resolve nothing else. `Job.Feed` and `verifyBatches` check only that no holder is missing, never that no site adds rows.

## The fix

Each feed lists, by table, its sites that are not among the pin's holders (`Feed.Unread`), and their leads look up no splits of it. So every stage reads the same sites.

## What it cost

A few bytes in a feed that has such a site.

## The test

`check/bugs/T2_site_that_was_left_out_is_read_by_a_later_stage.py`, which showed the bug before the fix.
