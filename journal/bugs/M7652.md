# M7652: A dbt post-hook's SET LOCAL is ignored, so the hook writes another day.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, after the fixes of M7202.

## How it showed

A wrong answer, and a regression: a97ca6ca is right. Plain use. docs/dbt.md says that hooks work.

The post-hook `SET LOCAL timezone = 'Asia/Tokyo'; CREATE TABLE ... AS SELECT ts::date` writes the date in UTC, and dbt succeeds. The same text as a pre-hook gives the date in Tokyo.
The same cause has a second effect. The post-hook `DELETE FROM t; INSERT INTO t SELECT ...` used to be refused, since braid could not roll it back. Now it runs, and leaves `t` empty if the INSERT fails.

## The cause

`add_query` in the adapter's `connections.py` splits a post-hook, and sends each statement as a message of its own. `SET LOCAL` ends with its message.

## The fix

Each `SET LOCAL` is sent again with the later statements of its hook, as is any `SET` that follows it, until the hook or its transaction ends.

## What it cost

Nothing that was measured. The second effect is unchanged: without `BEGIN`, each statement of a post-hook takes effect by itself, as separate hooks do.

## The test

`check/bugs/M7652_dbt_post_hook_ignores_set_local.py`. Also `by_a_local_path` in the adapter's `TestEveryWayToNameTheModel`.
