# M2361: Rows that a dbt post-hook rejects can be read while it runs, and stay in an incremental model

Kind: wrong answer
Status: fixed

## How it showed, and its cause

[The review of 571efa79](review-of-571efa79.md) listed it under L19.
A post-hook fails on a negative value. A query that comes before it has ended reads that value under the model's name, though the table is then put back ([M152](M152.md)). An incremental model is not put back at all.
A hook must see the new rows under the model's name, and braid has no transactions. Two runs of one model also share a backup's name, and so can undo each other ([M254](M254.md)); that was not played.

## The fix

A model with post-hooks is built as `NAME__dbt_staged`. The hooks run on that, and `ALTER TABLE ... RENAME TO NAME OR REPLACE`, which is new, then publishes it in one write of the ledger (`macros/staging.sql`).
An incremental model or a snapshot begins as a copy of the table. A change between table and view, and a change of columns that loses values, go the same way. So the backups, and all the rules for when one may be put back, are gone.

| How a hook finds the new rows | Verdict |
|---|---|
| `this` is the staged table | Not built. A hook that logs `this.name`, grants it or makes a view of it would get the wrong name, and one that spells the name would check the old rows |
| Transactions, or a setting that the nodes heed | Not built. It would also reach through views, but every statement's way to find a name would have to know of it |
| **The adapter changes the name in each statement that it sends** (`redirect.py`) | Chosen. Texts and comments stay. A grant, or a view of the model, is put off until the model is published |

## What it cost

- A table is no longer copied for its hooks, and nor is it missing for a moment when it becomes a view. An incremental model or a snapshot is now copied in each run, if a hook names it or calls a macro.
- A hook that reads the model through a view, or by a search path, gets the old rows. What a hook writes to other tables stays if a later one fails.
- A hook with `transaction: false` runs after the model is published, as in Postgres, and its failure no longer undoes the model.
- If others write to a table while its copy is staged, the model fails. A write in the moment between that check and the rename would be lost, as with `--full-refresh`.
- dbt runs the hooks of a microbatch model with its last batch, so they cannot hold back the earlier ones.

## The test

`check/bugs/M2361_rows_that_a_post_hook_rejects_are_read.py` shows the bug without the fix. `tests/test_staging.py` in the adapter has views and snapshots too.
