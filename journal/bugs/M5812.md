# M5812: A follower loses the lines since its last look whenever a log is rotated out of the followed folder.

Kind: lost data
Status: fixed

## Who found it

The tester who tried cases that other tools have met, at a97ca6ca.

## How it showed

Lost data. Plain use. "Each row counts once, through restarts, outages and log rotation" (docs/loading.md), and "A follower loads each line once and whole" (check/promises.md, 160).

A log has 200 loaded lines. Between two looks it gains 50 more and is rotated into another folder, as by logrotate's `olddir`. The new log gets 50 lines. The table ends with 250 of 300 rows, nothing is said, and no job waits. The rotated file is still on disk.
A folder of links to live logs does the same, which is how Kubernetes lays out /var/log/containers. If the file is renamed within the folder, all 300 count.
So by default each rotation loses up to 30 s of lines. The manual asks only to "keep files for longer than an outage lasts".
It repeated 4 times in 4.

## The cause

The follower opens a file only during a round (`file.with` in internal/run/follow/file.go), and `round.run` marks a stream that has gone as `Missing`, without a word.

## The fix

The follower keeps text files open between rounds, and reads each to its end wherever it has gone (run/follow/opened.go). After a restart it looks beside a live file's last real path. If a file that was being written has gone and cannot be found, its partition is owed. See [the design](../following-by-ranges.md).

What it cost: up to 16,384 open descriptors, so a followed volume cannot be unmounted. A deleted log keeps its disk space until the next round.

## The test

`check/bugs/M5812_follower_loses_the_last_lines_of_a_log_that_is_rotated_out_of_its_folder.py`, and `TestEachLineCountsOnceInAWorldOfRotationsAndFaults` in internal/run/follow (the steps "olddir", "delete" and "rotated away unseen").
