# M382: One table's backlog of notices holds the jobs on every other table of its site

Kind: crash or hang
Status: fixed

## How it showed, and its cause

A tester who ran [C7](C7.md) at full size found it. After 5,000 loads that all succeeded, a distant site kept 4,042 notices, and jobs on small tables failed at their deadlines.
The outbox delivered in rounds, and each round waited for every table. The backlog also fed itself in two ways. Each delayed notice rewrote the table's head, which undid the writes of the loads under way, so their notices were late too.
And a success was kept for as long as the site had any other kind of notice for its table, however new.
One table's notices also went one at a time, at several round trips each.

## The fix

Each table is delivered by itself, and the 32 places are taken for one notice at a time. A delayed notice that says nothing new no longer writes the table, since [M323](M323.md) gave its mark a key of its own.
A success waits only for the commands that began before it was recorded. Up to 16 of one table's notices go side by side, if they are of one stage and not failures. See also [M460](M460.md) and [M461](M461.md).

## What it cost

In wire version 8, a node's list of its notices has times. A node asks its site's other nodes once more for each success that it keeps.

## The test

`TestALetterDoesNotWaitForTheEndOfAnotherTablesBacklog`, `TestOneTablesSuccessesDoNotWaitForEachOther` and `TestASuccessIsNotKeptForCommandsThatBeganAfterIt` in `internal/storage/outbox`, which were seen to fail with the old rules put back.
`TestADelayedNoticeThatSaysNothingNewLeavesTheTableAsItIs` in `internal/ledger` guards the other cause. In the tester's script the job failed at its deadline of 40 s before, and now takes 6 s. After 200 loads of one table, 24 at a time at 240 ms with a cut of 8 s, a job on that table failed at its deadline of 120 s before, and now takes 29 s (one run each, on a busy machine). The run of 5,000 loads was not repeated.

## Attempts to break it

An independent tester cut off a real site of three nodes during 53 loads of four tables and killed one of its nodes; a job on a fifth table finished 2 s after the site was back. But a table's own backlog is now slower. After 36 loads that all succeeded, a job on their table was held for over 150 s in three runs of three, and for over 240 s in the longest, against 108 to 121 s in a build from before this fix and M323's (reported as M523).
