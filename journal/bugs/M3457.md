# M3457: A dbt model stores 0.4 as 0, and drops a struct's new field, once a log has widened

Kind: wrong answer
Status: fixed

## How it showed, and its cause

A JSON log's `kg` was 3 on one night and 0.4 on the next, when its `device` also gained a field. The loaded table widened. An incremental model kept its first night's types, `MERGE` cast the new rows to them, and dbt exited with 0.
Only `sync_all_columns` kept the values. Snapshots had the same fault.

## The fix

Before its statement, a model or a snapshot is widened to DuckDB's common type for the two, if that is of the same family. Each value that is cast, stored or new, is cast back and compared in the same statement, and a difference fails the model.
So 64-bit ids do not become doubles. The cost is a view that is made and dropped on each run, to learn the query's types, and one rewrite of the table when they change.

## The test

`adapters/dbt-braid/tests/test_widening.py`, which `TestDbtsOwnAdapterTests` runs.
