# M7604: `--through` does not wait for a follower's next round, so a job may finish without a log's last lines.

Kind: wrong answer
Status: open

## Who found it

The tester of the new follower, at 7859b060.

## How it showed

A log gets its day's last lines, and the site states `--through` midnight before the follower looks again. The job counts 120 of 180 lines. A seal is alike.

## The cause

A follower's standby holds only the watermark that rows show.

## The fix

None yet, for lack of time. A statement or a seal could wait until each standby that is open has been followed by two more.

## The test

`check/bugs/M7604_*.py`.
