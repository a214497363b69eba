# M2356: A copy of a file under another day counts twice if it looks just like a snapshot's second day

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L9.
A file of 100 rows is corrected in one, renamed, and loaded under the next day. A job counts 200. So it does for an unchanged copy in the second day of an attached folder. Both look like the next day of a snapshot, which [M140](M140.md) and [M143](M143.md) chose to accept.

## What has been done

A loaded file is now refused if it has nearly all the rows of a file in one other partition, and another name without any digit, such as `mended.csv`.
A program gives the next snapshot the same name, or one with a date or a serial number. `TestALoadedFileIsKnownAgain` in `internal/run/load` tests that.

Two cases are left: a changed copy under such a snapshot's name, and an unchanged one on an attached table's second day. No rule can tell them from sound input.
The story `secondDayOfASnapshot` has the same kind of folders, names and bytes as this script's attached half, and there 200 is the right count.
Only a declaration that a table holds snapshots could settle it, and to demand one would stop every such table's second night.

## The test

`check/bugs/M2356_copy_under_another_day_counts_twice.py` is expected to fail.

## Safer defaults that were weighed

A default may change only if a sound night still runs unattended, and ordinary files still load.

| Rule | Why not |
|---|---|
| Refuse the copy unless the table is declared as one of snapshots | The refusal comes on the second night, when nobody is watching, and not at the first load, when nothing shows that a declaration is needed. Every small dimension table that is exported daily would stop once |
| Ask for the declaration at the first load | Every table would need it, so no ordinary first load would work |
| Skip the copy | A snapshot's second day would be missing, which is as wrong |

`--duplicates skip` does not help either, since it compares files only within one partition.
