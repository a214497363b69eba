# L3: A dbt build that fails destroys the table, if its model was changed into a view

Kind: lost data
Status: fixed

## How it showed, and its cause

As reported at 99beb76.

The adapter's materializations.sql says "a failure leaves the old". A model is changed from `table` to `view`, with a typing error. `dbt build` exits with 1, and the table is gone for good, while the views that read it fail. The other way round, a failed table takes the view. docs/analysts.md admits that such a model "is missing until it has been made", but not that its rows are lost. The same error in a model that stays a table does no harm. Changing a model's kind is routine, but the rows can usually be made again, unless their input has expired or changed.

`braid_replace` drops before it creates (adapters/dbt-braid/dbt/include/braid/macros/materializations.sql:17). Make the new relation under a temporary name first, and then drop and rename; or let `CREATE OR REPLACE` change the kind in one write.

Reproduced 3 of 3 times with L3_dbt_failed_view_loses_the_table.py.

## The fix

A model that changes its kind is made under a temporary name. Only then is the old one renamed, the new one given its name, and the old one dropped. The next run removes what an interrupted one has left, and the old rows only after it has made the model.

## What it cost

Three more statements when a model changes its kind.

## The test

The last part of `internal/serve/pgwire/testdata/definitions/dbt.txtar`, which failed without the fix.

## Attempts to break it

An independent reader found, by reading, that a failing post-hook still lost the old rows of a model that changed its kind. The old one is now dropped only after the hooks. A model whose hook fails is put back, whether or not it changed its kind ([M152](M152.md)).
