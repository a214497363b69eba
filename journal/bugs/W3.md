# W3: A dbt model that failed goes back to an old backup

Kind: lost data
Status: fixed

## How it showed, and its cause

The tester of the clients found it at `571efa79`. A model with a post-hook failed in its own query, and left its backup. Its table was then corrected in SQL.
The next run put the backup over the correction, and failed too. `braid_recover` took any backup for a sign that the model had unchecked rows.

## The fix

Each statement of a model now has a comment with the model's id. A later run puts a backup over a table only if the history of jobs shows that comment in the statement that made the table, and in every write since.
Otherwise the table stays, and the backup goes.

Three other designs were weighed and not built. Dropping the backup after a known failure leaves the case of a kill. Never putting a backup over a table would let an incremental model build on rows that no hook has passed ([M254](M254.md)).
Recording the table's version after the main statement misses a kill during that statement, which is the likeliest moment.

A tester then broke this in three ways, and [M2421](M2421.md) has the rule as it is now. What follows was written before that.

Some cases remain. If a hook has several statements and a later one writes to its model, that counts as someone else's, so after a kill the unchecked rows stay. So do they once the job has left the history.
A view that someone replaces after a killed change of kind still gives way to the backup; it has no rows. A write by someone else while a run's hooks are failing is undone with that run's own.

## What it cost

A run that finds a backup reads the history of jobs once.

## The test

`check/bugs/W3_failed_dbt_model_goes_back_to_an_old_backup.py`, which shows the bug without the fix. `TestAfterAKill` in the adapter's tests replaces, extends, empties and swaps a model after a kill, and leaves one alone.
