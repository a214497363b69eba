"""A contract enforces names, types, not_null and check (docs/dbt.md), so a model that succeeds has no row that breaks it. It needs bin/tools/dbt.

The adapter checks only the query's rows. A merge that updates some columns, a column that is added to old rows, and a post-hook all get past it.
The control merges a row that breaks the check by itself.
"""
from client_sessions import *

MERGE = "materialized='incremental', unique_key='id', on_schema_change='append_new_columns'"
GOOD = "select 1 as id, 1 as net, 5 as gross"
# A model's settings, and its queries on two nights.
MODELS = {
    "control": (MERGE, GOOD, "select 1 as id, 7 as net, 5 as gross"),
    "some_columns": (MERGE + ", merge_update_columns=['net']", GOOD, "select 1 as id, 7 as net, 9 as gross"),
    "new_column": (MERGE, "select 1 as id, 1 as net", "select 2 as id, 1 as net, 5 as gross"),
    "hooked": ("materialized='table', post_hook='update {{ this }} set gross = null where id = 2'", GOOD, "select 2 as id, 1 as net, 5 as gross"),
}
CONTRACT = """
- name: NAME
  config: {contract: {enforced: true}}
  columns: [{name: id, data_type: integer}, {name: net, data_type: integer}, {name: gross, data_type: integer, constraints: [{type: not_null}]}]
  constraints: [{type: check, expression: net <= gross}]"""

with serving() as c:
    dbt = Dbt(c.root / "p")
    for night in 1, 2:
        for name, (settings, *queries) in MODELS.items():
            dbt.write(f"models/{name}.sql", f"{{{{ config({settings}) }}}} {queries[night - 1]}")
        dbt.write("models/contracts.yml", "version: 2\nmodels:" + "".join(CONTRACT.replace("NAME", name) for name in MODELS if night == 2 or name != "new_column"))
        told = dbt("run")
        assert night == 2 or set(told.values()) == {"success"}, dbt.said
    assert told["control"] == "error", dbt.said
    broken = {name: rows for name in MODELS if told[name] == "success" and (rows := run(f"SELECT id, net, gross FROM mart.{name} WHERE gross IS NULL OR net > gross"))}
verdict(not broken, f"these models succeeded with rows (id, net, gross) that break gross not_null or net <= gross: {broken}")
