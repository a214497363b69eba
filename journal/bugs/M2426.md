# M2426: A stale dbt backup erases others' inserts once they are compacted and have left the history

Kind: lost data
Status: fixed

## Who found it

The tester who tried to break the fix of W3 found it.

## How it showed

A model with a post-hook fails in its own query, and leaves its backup. Others then insert 32 rows, which braid compacts, and the records of those inserts expire.
The next run puts the backup over the table and fails again, so all 32 rows are lost. It showed every time.
The model must go without a run for the policy's `history`. That is 30 days by default, and the script shortens it.

## The promise

The next run restores the backup "unless someone else has changed the table since" (docs/dbt.md).

## The cause

The job that made the table stays in the history while the table lives, and later writes need not. Only a `COMPACT` job is left of them, which `braid_is_models_own` leaves out.
So it takes a gap in the history for proof that nobody has written.

## The proposed fix

That of M2425. At the least, count a compaction as someone else's write.

## The fix

It has the fix of [M2421](M2421.md).

## What it cost

See there.

## The test

`check/bugs/M2426_stale_dbt_backup_erases_compacted_inserts.py`, which shows the bug without the fix.
