"""A post-hook does to its model what its SQL says. It needs bin/tools/dbt.

The model mart.orders is built from raw.orders, and its hook deletes the one cancelled order. In the hook's subquery, orders.id is the source's column.
The adapter rewrites it to the staged table's, which makes the subquery true of every row. So the model is published empty, and dbt reports success.
The control is the same model and hook under another name.
"""
from client_sessions import *

SOURCE = "{{ source('raw', 'orders') }}"
HOOK = "delete from {{ this }} where id in (select orders.id from " + SOURCE + " where cancelled)"
MODEL = """{{ config(materialized='table', post_hook="HOOK") }} select * from """.replace("HOOK", HOOK) + SOURCE

with serving() as c:
    run("CREATE SCHEMA raw", "CREATE TABLE raw.orders AS FROM (VALUES (1, false), (2, true), (3, false)) AS t(id, cancelled)")
    dbt = Dbt(c.root / "p")
    dbt.write("models/sources.yml", "version: 2\nsources: [{name: raw, tables: [{name: orders}]}]\n")
    for name in "control", "orders":
        dbt.write(f"models/{name}.sql", MODEL)
    told = dbt("run")
    assert told["control"] == "success" and run("SELECT id FROM mart.control ORDER BY id") == [(1,), (3,)], dbt.said
    rows = run("SELECT id FROM mart.orders ORDER BY id") if told["orders"] == "success" else None
verdict(rows in ([(1,), (3,)], None), f"dbt said {told['orders']}, and the model has {rows}, where the hook should leave the orders 1 and 3")
