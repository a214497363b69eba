"""A dbt snapshot that fails keeps its old rows, or its pre-hook is refused (docs/dbt.md). It needs bin/tools/dbt.

A snapshot and an incremental model have the same pre-hook, which deletes one of their own rows, and a query that fails on night 2.
The model, which is the control, keeps both rows. The snapshot has lost one.
"""
from client_sessions import *

HOOK = """pre_hook="{% if var('night') == 2 %}delete from {{ this }} where id = 1{% endif %}" """
QUERY = "select id, tier::int as tier from raw.customers"

with serving("a/1") as c:
    run("CREATE SCHEMA raw", "CREATE TABLE raw.customers AS FROM (VALUES (1, '1'), (2, '2')) AS t(id, tier)")
    dbt = Dbt(c.root / "p")
    dbt.write("models/control.sql", "{{ config(materialized='incremental', unique_key='id', " + HOOK + ") }} " + QUERY)
    dbt.write("snapshots/history.sql", "{% snapshot history %}{{ config(unique_key='id', strategy='check', check_cols='all', " + HOOK + ") }} " + QUERY + " {% endsnapshot %}")
    assert dbt("build", "--vars", "{night: 1}") == {"control": "success", "history": "success"}, dbt.said
    run("UPDATE raw.customers SET tier = 'gold' WHERE id = 2")
    assert dbt("build", "--vars", "{night: 2}") == {"control": "error", "history": "error"}, dbt.said
    assert run("SELECT id FROM mart.control ORDER BY id") == [(1,), (2,)]
    left = run("SELECT id FROM mart.history ORDER BY id")
verdict(left == [(1,), (2,)], f"the snapshot failed, and of the customers 1 and 2 it has {left}")
