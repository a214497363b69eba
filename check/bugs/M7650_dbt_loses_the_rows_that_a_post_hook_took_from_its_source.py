"""Rows that an incremental model has read must be in the model or in its source, after a failed run and its retry. It needs bin/tools/dbt.

Each model's first post-hook empties its inbox. The second writes to a log, which on night 2 is missing for one model. The other is the control.
"""
from client_sessions import *

MODEL = "{{ config(materialized='incremental', post_hook=['delete from raw.NAME_inbox', 'insert into raw.NAME_log values (1)']) }} select k from raw.NAME_inbox"
NAMES = "control", "orders"

with serving("a/1") as c:
    dbt = Dbt(c.root / "p")
    run("CREATE SCHEMA raw")
    for name in NAMES:
        run(f"CREATE TABLE raw.{name}_inbox AS SELECT 1 AS k", f"CREATE TABLE raw.{name}_log (n INTEGER)")
        dbt.write(f"models/{name}.sql", MODEL.replace("NAME", name))
    assert dbt("run") == dict.fromkeys(NAMES, "success"), dbt.said
    run(*(f"INSERT INTO raw.{name}_inbox VALUES (2)" for name in NAMES), "DROP TABLE raw.orders_log")
    assert dbt("run") == {"control": "success", "orders": "error"}, dbt.said
    run("CREATE TABLE raw.orders_log (n INTEGER)")
    assert dbt("retry") == {"orders": "success"}, dbt.said
    control, left = (run(f"FROM mart.{name} UNION ALL FROM raw.{name}_inbox ORDER BY k") for name in NAMES)
    assert control == [(1,), (2,)], control
verdict(left == control, f"of the rows 1 and 2, the model and its inbox together have {left}")
