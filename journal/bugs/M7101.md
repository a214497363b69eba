# M7101: A follower counts a rewritten file as new rows, and needs `--replace` after losing its state.

Kind: wrong answer
Status: fixed

## Who found it

Both were documented limits of the first follower.

## How it showed

One line of a followed file is corrected where it lies, and all its other lines count twice. A follower without its state exits at the first file that it had read in parts.

## The cause

The site did not know which file a copy was of, and the follower loaded every copy with `--append`.

## The fix

A follower without a state asks for the parts of each file, and goes on after the last (`resumed` in run/follow/site.go).
A file of 4 KiB or more that overwrites a loaded one and begins like it is owed, until someone loads it by hand. If it begins otherwise, the site
judges it by its rows. A smaller one still counts as new, since a spool that reuses a name looks the same. See [the design](../following-by-ranges.md).

What it cost: a follower of snapshots that overwrite each other needs `--append`.

## The test

`check/bugs/M7101_follower_depends_on_its_state_and_doubles_a_rewritten_file.py`, and `TestAFileThatMayRepeatLoadedRowsHoldsJobsUntilItIsLoadedByHand` in internal/run/follow.
