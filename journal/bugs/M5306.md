# M5306: A dbt post-hook deletes every row of a model that has its source's name.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at a97ca6ca.

## How it showed

Lost data. Plain use. "A model with post-hooks is built as `NAME__dbt_staged` ... Write `{{ this }}` as usual" (docs/dbt.md).

The model `mart.orders` selects from the source `raw.orders`, which has three orders, one of them cancelled. Its post-hook is `delete from {{ this }} where id in (select orders.id from {{ source('raw', 'orders') }} where cancelled)`.
dbt reports success, and the model is published with no rows. The same model under another name has the orders 1 and 3. It repeated 3 times in 3.

## The cause

`Redirect._rewritten` in `adapters/dbt-braid/dbt/adapters/braid/redirect.py` turns every `orders.COLUMN` into `"orders__dbt_staged".COLUMN`, without regard to scope. The subquery then refers to the outer row, and is true of all.

## The fix

The adapter rewrites no SQL. It sets `braid.model`, and the node's binder has the model's name stand for the staged table, under the model's name as an alias. [The journal](../published-last.md) has the options.

## What it cost

A view that a hook makes is created at once, and stays if the model then fails. The adapter needs nodes of this release.

## The test

`check/bugs/M5306_dbt_hook_deletes_every_row_of_a_model_named_like_its_source.py`. Also `TestEveryWayToNameTheModel` in the adapter's `tests/test_staging.py`.
