"""An incremental model widens with its query (docs/dbt.md), also from a column that was a bare NULL. It needs bin/tools/dbt.

The control begins with NULL::INTEGER.
"""
from client_sessions import *

MODEL = "{{ config(materialized='incremental') }} select {{ var('n') }} as k, {{ 'FIRST' if var('n') == 1 else 5 }} as v"

with serving("a/1") as c:
    dbt = Dbt(c.root / "p")
    dbt.write("models/control.sql", MODEL.replace("FIRST", "null::integer"))
    dbt.write("models/bare.sql", MODEL.replace("FIRST", "null"))
    assert dbt("run", "--vars", "n: 1") == {"control": "success", "bare": "success"}, dbt.said
    assert dbt("run", "--vars", "n: 2")["control"] == "success", dbt.said
    rows = run("FROM mart.bare ORDER BY k")
verdict(rows == [(1, None), (2, 5)], f"after the second night the model has {rows}")
