# M7356: Every user can read a closed dbt model's rows under its staged name.

Kind: security
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Security. Plain use. A user without a table's grant sees none of its rows, and `ON FUTURE TABLE` "closes a table before its first row" (docs/security.md).

An administrator closes `mart.salaries` with `REVOKE`. It is a seed with a post-hook, so each run builds it as `mart.salaries__dbt_staged`. While the hook runs, eve reads all its rows under that name. She cannot read the model.
By reading, the same holds for any table model whose sources are open, and the staged table stays open until the next run if dbt is killed. A model that also has dbt's `grants` is safe.

## The cause

`braid_stage` in `adapters/dbt-braid/dbt/include/braid/macros/staging.sql` closes the staged name through `braid_revoke_others`, which does nothing unless the model has `grants`. It never looks at the grants of the model's own name.

## The fix

A name that has `__dbt_` in it also needs the grant of the name before that, wherever it is read (`decide/access`).

## What it cost

Nothing.

## The test

`check/bugs/M7356_staged_dbt_model_is_open_though_its_table_is_closed.py`.
