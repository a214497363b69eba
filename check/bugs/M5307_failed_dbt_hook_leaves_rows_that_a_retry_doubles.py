"""A model that fails keeps its old rows, also if it is a post-hook that fails (docs/dbt.md, promise 75). It needs bin/tools/dbt.

Two incremental models append a night's row, and a post-hook writes to a log table, which is missing on the second night. Both fail.
The table is made again, and `dbt retry` runs them, as the manual says. Each must then have each night's row once.
The control's hook also reads its model, which makes the adapter stage it.
"""
from client_sessions import *

MODEL = """{{ config(materialized='incremental', incremental_strategy='append', post_hook="HOOK") }} select {{ var('night') }} as night"""
HOOKS = {"control": "insert into run_log select '{{ this.name }}' from {{ this }} limit 1", "totals": "insert into run_log values ('{{ this.name }}')"}
LOG = "CREATE TABLE run_log (model TEXT)"

with serving() as c:
    dbt = Dbt(c.root / "p")
    for name, hook in HOOKS.items():
        dbt.write(f"models/{name}.sql", MODEL.replace("HOOK", hook))
    nights = lambda: {name: [night for (night,) in run(f"FROM mart.{name} ORDER BY night")] for name in HOOKS}
    run(LOG)
    assert set(dbt("run", "--vars", "night: 1").values()) == {"success"}, dbt.said
    run("DROP TABLE run_log")
    assert set(dbt("run", "--vars", "night: 2").values()) == {"error"}, dbt.said
    failed = nights()
    run(LOG)
    assert set(dbt("retry").values()) == {"success"}, dbt.said
    retried = nights()
    assert failed["control"] == [1] and retried["control"] == [1, 2], (failed, retried)
verdict(failed["totals"] == [1] and retried["totals"] == [1, 2], f"the model that failed had the nights {failed['totals']}, and after dbt retry it has {retried['totals']}")
