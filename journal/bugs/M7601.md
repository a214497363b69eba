# M7601: After a restore, a follower sends again its newest rows, though they were dropped or replaced before the backup.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the new follower, at 7859b060.

## How it showed

A corrected day had 400 rows for 200, and a dropped day was back. The new follower brought this bug.

## The cause

A missing part was taken for forgotten unless the site had a newer one.

## The fix

If the table has lost rows since a stream's last load, the stream is sent again only where the site owes forgotten loads (`markForgotten` in run/follow/site.go). If it may have been both dropped and forgotten, its partition is owed. It cost two more numbers for each stream.

## The test

`check/bugs/M7601_*.py`, and `TestARestoreDoesNotBringBackTheNewestRowsIfTheyWereDropped` in internal/run/follow.
