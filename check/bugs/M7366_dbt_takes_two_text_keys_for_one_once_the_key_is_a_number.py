"""A value that a cast would change fails a dbt model (docs/dbt.md). It needs bin/tools/dbt.

A delete+insert model has the text keys 01 and 1. On night 2 its query gives the key 1 as an integer, and the row of 01 is deleted too.
In the control the key stays a text.
"""
from client_sessions import *

MODEL = """{{ config(materialized='incremental', incremental_strategy='delete+insert', unique_key='code') }}
{% if is_incremental() %} select KEY as code, 2 as night {% else %} select unnest(['01', '1']) as code, 1 as night {% endif %}"""

with serving("a/1") as c:
    dbt = Dbt(c.root / "p")
    dbt.write("models/control.sql", MODEL.replace("KEY", "'1'"))
    dbt.write("models/depots.sql", MODEL.replace("KEY", "1"))
    assert dbt("run") == {"control": "success", "depots": "success"}, dbt.said
    told = dbt("run")
    assert run("FROM mart.control ORDER BY code") == [("01", 1), ("1", 2)], dbt.said
    rows = run("FROM mart.depots ORDER BY code")
verdict(rows == [("01", 1), ("1", 2 if told["depots"] == "success" else 1)], f"night 2 had only the key 1, dbt said {told['depots']}, and the model has {rows}")
