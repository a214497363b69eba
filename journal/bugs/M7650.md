# M7650: An incremental dbt model loses the rows that a post-hook took from its source, if a later hook fails.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, after the fixes of M5307.

## How it showed

Lost data, and a regression: a97ca6ca keeps the rows. Plain use and a failing hook. docs/dbt.md says that what hooks write elsewhere stays, but [the design](../published-last.md) rejected another order because "a hook that empties the model's source would lose the night's rows".

A model appends an inbox. Its first post-hook empties the inbox, and its second fails. The new row is then in neither table, and `dbt retry` succeeds without it. In Postgres the hook's DELETE is rolled back.
By the code, the same follows for a hook that advances a cursor in another table, and if dbt is stopped after the hook. Those were not run.

## The cause

`braid_grow_after_hooks` in `incremental.sql` runs the hooks before the model grows. On a failure, `undo_on_failure` drops `NAME__dbt_rows`, which by then is the only copy. A next run would also replace that table.

## The fix

The model is published just before the first hook's statement that changes one of its sources. The sources are the tables in the plan of its query, so they include those behind views.
The statement's target is read from its words, and a name without a schema counts as any schema's. The rule holds for tables, snapshots and first builds too. [The journal](../published-last.md) has the options.

## What it cost

One `EXPLAIN` for each model with post-hooks. From that statement on, a failure no longer holds the new rows back, so a hook that checks them must come earlier.
If that statement itself fails, or leaves the rows in the source, a retry of an `append` model adds them again, as in a97ca6ca.

Three cases remain, by the code; none was run. A table that only Jinja reads, by `run_query`, is not known as a source, and neither is a view that a hook replaces.
And if one hook begins a transaction and another changes the source, the model is published just after the commit, so a stop between the two loses the rows.

## The test

`check/bugs/M7650_dbt_loses_the_rows_that_a_post_hook_took_from_its_source.py`. Also `TestHooksThatTakeFromASource` in the adapter's `tests/test_staging.py`.
