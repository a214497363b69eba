# M7603: A follower whose state is put back from a backup doubles lines.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the new follower, at 7859b060.

## How it showed

All lines since that backup counted twice, as with a97ca6ca.

## The cause

Only a follower without a state asked the site for the parts of its files.

## The fix

After each start, until it has caught up, the follower asks for the parts of the files that have changed (`resumed` in run/follow/site.go). The site then reads all lists of those partitions. A small file that has since been copied or compressed is not known again.

## The test

`check/bugs/M7603_*.py`, and `TestAStateThatIsPutBackDoublesNothing` in internal/run/follow.
