# M7366: dbt takes the text keys `01` and `1` for one, once the query gives its key as a number.

Kind: lost data
Status: fixed

## Who found it

The tester of the clients, at 51d84192.

## How it showed

Lost data. Plain use, but rare. "A value that a cast would change fails the model" (docs/dbt.md).

A `delete+insert` model has the text keys `01` and `1`. On night 2 its query gives the key 1 as an integer. dbt reports success, and the row of `01` is gone. Under `merge`, that row is overwritten, and the key `1` is there twice.

## The cause

`braid_widen` in `adapters/dbt-braid/dbt/include/braid/macros/types.sql` checks that the new values fit the stored type, but leaves them in their own. The `ON` of the `MERGE` in `incremental.sql` then compares a text with an integer, and so casts the stored keys.

## The fix

Each checked column is cast to the stored type before the strategy's statement sees it.

## What it cost

Nothing.

## The test

`check/bugs/M7366_dbt_takes_two_text_keys_for_one_once_the_key_is_a_number.py`.
