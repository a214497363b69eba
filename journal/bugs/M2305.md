# M2305: A node that ran through two restores answers from the first

Kind: wrong answer
Status: fixed

## How it showed, and its cause

It was found by reading, while checking the fix of [Z6](Z6.md). A restore adds 2^32 to the backup's revision. So a second restore, of the same backup or an older one, uses the first one's revisions again.
A running node orders everything that it remembers by revision: its cached tables, grants and definitions, and its watches of jobs and users. It would take a record of the first ledger for the second's, or miss the second's changes.
On real processes, a `seal` through such a node exited with 0 and wrote nothing.
A node could also reconnect to a member of a restored ledger before it had heard of the restore, which the day of grace relies on.

## The fix

After each connection to a member, and before it is used, the node asks that member's node for its member list (`checkLedgerAt` in `voter/era.go`).
If the process has used one restored ledger and now meets another, it does not use the connection, and replaces itself with a new run of the same command. [The decision](../old-disks.md) has the other options.

## What it cost

One more round trip for each new connection to a member. A node that was left running through a second restore drops its clients once, and `ps` then shows its command as before but its short name as `exe`.

## The test

`TestANodeThatRunsThroughASecondRestoreMustStartAfresh`.
`check/bugs/M2305_node_that_ran_through_two_restores_answers_from_the_first.py` plays it on real processes.
