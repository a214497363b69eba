# M5803: A follower exits for good if the log's writer is killed in mid-line and starts again, and jobs finish without the later lines.

Kind: wrong answer
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: the program that writes the log is killed. "Each row counts once, through restarts, outages and log rotation", and "When a load fails, jobs that may read its partitions wait" (docs/loading.md).

The follower has `--on-error quarantine`. A buffered writer is killed with half a line written. The follower sees the file closed, and quarantines the half. Some seconds later the writer is back, and appends 100 lines.
The follower exits with "has grown since it was loaded as finished", and so does its restart. It loads no other file of its folders either. No load has failed, so jobs finish with 200 of 300 rows and no warning.
The remedy that it prints is to move the live log away and `--replace` the partition, which in a table without partitions is all of the site's rows. If the writer is back before the follower looks, one line is quarantined and all goes on.
This is more than the limit that a dead follower holds no job (N711), since braid ends the follower itself, on the very fault that quarantine is for.
It repeated 4 times in 4.

## The cause

`reopened` in internal/run/follow/copy.go refuses any growth of a closed stream but a line break, even if the last line was rejected and gave no row. The error is raised while the batch is made, so nothing is owed.

## The fix

A broken last line of a finished file is sent, but stays beyond the stream. If the file grows, the reader gets that whole line again, as in a plain load. A CSV row that was loaded and then grows is owed. No file ends the follower. See [the design](../following-by-ranges.md).

What it cost: the half line and the line that was joined to it are both listed as rejected.

## The test

`check/bugs/M5803_follower_ends_for_good_when_a_killed_writer_restarts.py`, and `TestABrokenLastLineIsJudgedAgainWhenItGoesOn` in internal/run/follow.
