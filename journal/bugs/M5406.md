# M5406: After a restore, a followed log lacks lines, and the printed remedy makes others count twice.

Kind: wrong answer
Status: open

## Who found it

The tester of the operator's procedures, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: a restore from a backup. "Each row counts once, through restarts, outages and log rotation" (docs/loading.md), and step 4 of docs/backup.md, "load those files".

A follower loads a growing CSV file. After the restore it goes on from its state, so the lines that the restore forgot never come again: the table has 300 of 400 lines, and no job warns. Loading the file again is refused, with the advice "load all of this site's files of the table with --replace". That loads the whole file, with the lines that the follower has yet to read. The follower then loads those too, and 600 lines count as 700. The manual has no step for followers. It repeated 2 times in 2.

A lost disk is alike, which I saw once. A file that a follower has loaded in parts cannot be healed, as `braid loads --lost` and the job's error advise. `braid load` of it is refused, and so was `--replace` without `--drop-unmatched`. Running the follower again, as docs/ledger.md says after a lost log, loads nothing.

## The cause

The follower's state (run/follow/state.go) has no tie to what the cluster still has. Its later lines are loaded with `--append`, and the site does not know which bytes of which file they are.

## The fix

None yet. The finder proposed this. Record the file and the byte range with each part. The follower can then ask the site how far it has each file, and go on from there. That covers a restore, a lost log, a heal and a `--replace`.

## The test

`check/bugs/M5406_followed_log_is_short_or_doubled_after_a_restore.py`.
