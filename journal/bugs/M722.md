# M722: Beyond 32 failed loads, repeating each of them does not release jobs

Kind: broken promise
Status: fixed

## How it showed, and its cause

The tester who attacked the fix of [M461](M461.md) saw it on real nodes: the oldest of 36 loaders was killed, its command was repeated with success, and jobs stayed held.
A site's oldest failures are joined into one. That knew each command's id, but not its arguments or its partitions, so only one command for all their folders could repeat it.

## The fix

A joined failure keeps, for each command, a hash of its arguments with each of its partitions. A success takes a command out if it had the same arguments, began after the table had all those failures, and found files in all of that command's partitions. That is stricter than the rule for a single failure.
The joined failure holds all its partitions until its last command has gone.

## What it cost

A setback has the new field `Needs`, of at most 512 hashes, which is up to 8 KB more in the table's head for a site with so many failures. Beyond that, see [M723](M723.md). The disk format is still 4.

## The test

`TestManyFailedCommandsOweNothingOnceEachHasBeenRepeated` in `internal/ledger`, which was seen to fail without the fix. The tester's case was not played again on real nodes.

## Attempts to break it

Another tester let 36 commands fail on real nodes, and repeated each without its bad file, the newest first. A job waited while one was left, and one then gave the exact sum. Before the fix it stayed held.
