# M2356: A copy of a file under another day counts twice if it was changed and renamed, or is on an attached table's second day

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L9.
A file of 100 rows is corrected in one, renamed, and loaded under the next day. A job counts 200. So it does for an unchanged copy in the second day of an attached folder. Both look like the next day of a snapshot, which [M140](M140.md) and [M143](M143.md) chose to accept.

## What has been done

No fix has been tried yet. Braid cannot tell a stray copy from a snapshot. It could refuse both until the table is known to hold snapshots, which would stop each such table's second night.

## The test

`check/bugs/M2356_copy_under_another_day_counts_twice.py` is expected to fail.
