# M5101: Repeating `braid get` of an unchanged table fails, if the table has ever had an UPDATE, DELETE or MERGE.

Kind: other promise
Status: fixed

## Who found it

The tester of copies by key, at a97ca6ca.

## How it showed

Other promise. Plain use. "A folder or a prefix must be empty, or hold only this output, so a repeat succeeds" (`braid get --help`).

After `UPDATE t ...`, `braid get t export/` succeeds. The same command again, with no change between, exits with 1: "is not empty, and does not hold just this output". A scheduler that repeats the step after a lost reply therefore fails. A table that has had only INSERTs repeats well. It repeated 3 times in 3.

## The cause

The same comparison as in M5100. The folder has the masked rows, whose hash is not the stored file's.

## The fix

Before it compares a folder, `Save` reads each part that has deleted rows, and so learns the hash of what it would write.

## What it cost, and what is left

A repeat reads those parts again.

## The test

`check/bugs/M5101_repeated_get_of_an_updated_table_is_refused.py`.
