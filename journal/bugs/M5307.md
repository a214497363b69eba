# M5307: An incremental dbt model whose post-hook fails keeps its new rows, and dbt retry adds them again.

Kind: wrong answer
Status: open

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Wrong answer. One ordinary fault: a post-hook fails. "A model that fails keeps its old rows", and a model "takes its name only once [its post-hooks] have passed" (docs/dbt.md). Promise 75: "A failed dbt model stays as it was, also after a failed hook".

An `append` model has the usual hook that writes to a log table, `insert into run_log values ('{{ this.name }}')`. That table is missing on night 2, so the model fails. It has the nights 1 and 2 all the same, and after `dbt retry` it has 1, 2 and 2.
If the hook also reads the model, the model has 1, and then 1 and 2. A hook `grant select on {{ this }} to` a user who does not exist also fails the model after its rows are published. This is M2361 in another form. It repeated 3 times in 3.

## The cause

`braid_post_hooks_may_read` in `macros/staging.sql` stages a growing model only if a hook reads it, but any hook can fail. Grants and views that are put off also run after the rename.

## The fix

None yet. The finder proposed this. Let no hook with `transaction: true` fail after the rows are published. A hook that does not read the model can run before the model's statement, with no copy.

## The test

`check/bugs/M5307_failed_dbt_hook_leaves_rows_that_a_retry_doubles.py`.
