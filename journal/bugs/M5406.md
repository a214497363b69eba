# M5406: After a restore, a followed log lacks lines, and the printed remedy makes others count twice.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: a restore from a backup. "Each row counts once, through restarts, outages and log rotation" (docs/loading.md), and step 4 of docs/backup.md, "load those files".

A follower loads a growing CSV file. After the restore it goes on from its state, so the lines that the restore forgot never come again: the table has 300 of 400 lines, and no job warns. Loading the file again is refused, with the advice "load all of this site's files of the table with --replace". That loads the whole file, with the lines that the follower has yet to read. The follower then loads those too, and 600 lines count as 700. The manual has no step for followers. It repeated 2 times in 2.

A lost disk is alike, which I saw once. A file that a follower has loaded in parts cannot be healed, as `braid loads --lost` and the job's error advise. `braid load` of it is refused, and so was `--replace` without `--drop-unmatched`. Running the follower again, as docs/ledger.md says after a lost log, loads nothing.

## The cause

The follower's state (run/follow/state.go) has no tie to what the cluster still has. Its later lines are loaded with `--append`, and the site does not know which bytes of which file they are.

## The fix

Each part's fingerprint has its stream and its range. In a new epoch of the site, the follower asks which parts that has, and sends the missing ones again (run/follow/site.go). At each start it rebuilds the parts whose rows are lost, which heals them. A file that another command has loaded stands for its own first bytes. See [the design](../following-by-ranges.md).

What it cost: some 60 bytes for each part in the lists of sources (format 16). After a restore, the site reads all lists of the followed partitions once.

## The test

`check/bugs/M5406_followed_log_is_short_or_doubled_after_a_restore.py`, and `TestEachLineCountsOnceInAWorldOfRotationsAndFaults` in internal/run/follow (the steps "restore", "lost rows" and "replace").
