# M2223: A column that dbt adds to a model or a snapshot gets a narrower type, which rounds nanoseconds and cannot hold a hash

Kind: wrong answer
Status: fixed

## Who found it

The tester of the clients found it, by reading the adapter and then running dbt on a cluster.

## How it showed

An incremental model under `on_schema_change`, or a snapshot, gains a column. It takes no fault, and showed every time.

| The query gives | The table gets | Result |
|---|---|---|
| `TIMESTAMP_NS`, `TIMESTAMPTZ_NS`, `TIME_NS` or `TIMESTAMP_NS[]` | The type with microseconds | All later values lose their nanoseconds in silence |
| `UBIGINT`, as from `hash()`; `HUGEINT`, as from `sum()`; `BIGNUM` | `DECIMAL(18,3)` | Every run fails that has a value of 16 digits or more |
| `TINYINT`; `INTEGER[2]` | `SMALLINT`; `INTEGER[]` | Only the type differs |

## The promise

Values are DuckDB's (promise 1), and incremental models and snapshots work (39d). A model that has the column from the start is right.

## The cause

`braid__get_columns_in_relation` takes the real type from the column's description, and otherwise Postgres's name for it. The catalog gives no description for these types.
`braid__alter_relation_add_remove_columns` and `braid__alter_column_type` then cast to the Postgres name, and DuckDB reads `numeric` as `DECIMAL(18,3)`.
By reading, `sync_all_columns` and `fail` also miss a change between two types that have one Postgres name.

## The proposed fix

Give the adapter the exact type of every column, as by a description wherever the Postgres name does not cast back to the same type. Test that round trip for all types.

## The fix

The catalog gives a column's true type as its comment unless the Postgres name means that very type (`remark` in `pgwire/catalog/database.go`). It used to list the types that differ, and now lists those that do not.

## What it cost

More columns have a comment in `\d+`. Under `sync_all_columns`, a column that was added with the narrower type is changed once.

## The test

`check/bugs/M2223_dbt_adds_a_column_with_a_narrower_type.py`, which shows the bug without the fix. `TestAddedColumns` in the adapter's tests compares an added column with one that was there from the start, for 38 types.
