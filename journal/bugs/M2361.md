# M2361: Rows that a dbt post-hook rejects can be read while it runs, and stay in an incremental model

Kind: wrong answer
Status: open

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L19.
A post-hook fails on a negative value. A query that comes before it has ended reads that value under the model's name, though the table is then put back ([M152](M152.md)). An incremental model is not put back at all.
A hook must see the new rows under the model's name, and braid has no transactions. Two runs of one model also share a backup's name, and so can undo each other ([M254](M254.md)); that was not played.

## What has been done

No fix has been tried yet. It takes transactions, or hooks that run on a staged table before it gets the model's name.

## The test

`check/bugs/M2361_rows_that_a_post_hook_rejects_are_read.py` is expected to fail.
