# M2222: A dbt model loses a column's values if only the case of its name changes

Kind: lost data
Status: fixed

## Who found it

The tester of the clients found it, by reading the adapter and then running dbt on a cluster.

## How it showed

An incremental model with `on_schema_change='sync_all_columns'` had a column `KG`, and its query now says `kg`, as after a run of a SQL formatter.
dbt exits with 0, and the column is NULL in every old row. Under `append_new_columns`, each run instead rewrites the table and adds one more empty column: `kg_1`, `kg_2` and so on.
It takes no fault, and showed every time.

## The promise

Confirmed data is not lost (the brief), and incremental models work (promise 39d). To braid the two spellings are one name. Postgres folds both to lower case, so dbt sees no change there.

## The cause

`braid_apply_schema_changes` uses dbt's `process_schema_changes`, whose `diff_columns` and `diff_column_data_types` compare names exactly. Braid keeps a name's case.
So `KG` is dropped, and `kg` is added as NULL. By reading, snapshots have the second symptom through `get_missing_columns`.

## The proposed fix

Add `braid__check_for_schema_changes`, which compares names as DuckDB does, and override `get_missing_columns` likewise.

## The fix

The adapter folds names as DuckDB does wherever dbt compares columns: for a model's schema, for a snapshot's new columns, and for a snapshot's checked columns.

## What it cost

Nothing. The table keeps its old spelling.

## The test

`check/bugs/M2222_dbt_erases_a_column_whose_case_changes.py`, which shows the bug without the fix.
