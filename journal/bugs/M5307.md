# M5307: An incremental dbt model whose post-hook fails keeps its new rows, and dbt retry adds them again.

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: a post-hook fails. "A model that fails keeps its old rows", and a model "takes its name only once [its post-hooks] have passed" (docs/dbt.md). Promise 75: "A failed dbt model stays as it was, also after a failed hook".

An `append` model has the usual hook that writes to a log table, `insert into run_log values ('{{ this.name }}')`. That table is missing on night 2, so the model fails. It has the nights 1 and 2 all the same, and after `dbt retry` it has 1, 2 and 2.
If the hook also reads the model, the model has 1, and then 1 and 2. A hook `grant select on {{ this }} to` a user who does not exist also fails the model after its rows are published. This is M2361 in another form. It repeated 3 times in 3.

## The cause

`braid_post_hooks_may_read` in `macros/staging.sql` stages a growing model only if a hook reads it, but any hook can fail. Grants and views that are put off also run after the rename.

## The fix

Every post-hook runs before the model changes. An incremental model's new rows are first computed into `NAME__dbt_rows`, and one statement adds them once the hooks have passed. The model is copied only if the node says that a hook uses it. The node checks each grant beforehand, and the adapter sends it again once the model is published. [The journal](../published-last.md) has the options.

## What it cost

With a post-hook, the new rows go to a second site twice. A snapshot with a post-hook is always copied. An outage of five minutes between the publication and its grants still fails a model that has its new rows.

## The test

`check/bugs/M5307_failed_dbt_hook_leaves_rows_that_a_retry_doubles.py`. Also `TestHooksThatLeaveTheModelAlone` in the adapter's `tests/test_staging.py`.
