# M5000: A follower counts a quiet log twice when it is rotated to a dated name and compressed.

Kind: wrong answer
Status: fixed

## Who found it

The tester of loading, at a97ca6ca.

## How it showed

Wrong answer. Plain use. "Each row counts once, through restarts, outages and log rotation" (docs/loading.md).

The follower has read 40 lines of `app.json`, under 4 KB, in two rounds. The log is renamed to `app-2027-01-04.1.json` and compressed at once, as log4j2, logback and lumberjack do. The script makes those steps itself.
The table then has 90 rows for 50 lines, and nothing is said. The same rotation to `app.json.1.gz` gives 50.
That is so if the log's first round had 2 lines. With 20 or 40 the site refuses the file instead. The follower then exits, and every job on the table waits until an operator has edited the follower's copy.
It repeated 3 times in 3.

## The cause

`claimAmong` in internal/run/follow/round.go matches a stream of under 4 KB only with the same inode, or with the same name up to the first dot. `app-2027-01-04` is not `app`, and compression makes a new inode.
By reading, `mayBeCopy` and `copying` go by the same stem. So with such names a copy that is under way is not recognised at any size.

## The fix

A small stream that has just gone is continued by a file that is named after it as log4j does it, or that is compressed (run/follow/names.go and pair.go). Copies under way are found by those names too. See [the design](../following-by-ranges.md).

What it cost: nothing.

## The test

`check/bugs/M5000_follower_doubles_a_quiet_log_that_log4j_rotates.py`, and `TestEachLineCountsOnceInAWorldOfRotationsAndFaults` in internal/run/follow.
