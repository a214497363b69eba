# M7602: A follower lets the watermark pass a compressed file that it has left for later.

Kind: wrong answer
Status: open

## Who found it

The tester of the follower's redesign, after 7859b060.

## How it showed

Wrong answer. Plain use. "A site's watermark is the time before which it has delivered every row" (docs/waiting.md), and "declare a watermark, which it holds back" (docs/loading.md).

Another user's process delivers whole, closed hours in order: 11:00 compressed, and 12:00 to 14:00 plain, as when a rotated log's folder is copied after an outage. The follower leaves the compressed file for a minute, and loads the others at once. The job that waited for noon finishes with 60 of 120 rows. If all are plain it counts 120. A compressed file of the follower's own user that is still open is overtaken too.
It is the follower that breaks the order, as in [M5801](M5801.md). a97ca6ca has it too.

## The cause

`reporter.caughtUp` in internal/run/follow/report.go opens a new standby after each round, even if the round has passed files over (`r.unsettled`). So the watermark takes in the later files' rows.

## The fix

None yet. The finder proposed this. Keep the standby's moment from before the oldest file that is still passed over. See [M7600](M7600.md) for the opposite danger.

## The test

`check/bugs/M7602_follower_moves_the_watermark_past_a_compressed_file.py`.
