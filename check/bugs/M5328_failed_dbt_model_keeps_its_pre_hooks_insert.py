"""A model that fails keeps its old rows, and "a pre-hook that changes its own model's rows is refused" (docs/dbt.md). It needs bin/tools/dbt.

A pre-hook inserts the night's opening row into its own model, whose query then fails. The row stays, and the next run adds it again.
The control's pre-hook is an UPDATE.
"""
from client_sessions import *

HOOKS = {"control": "update {{ this }} set amount = 0", "ledger": "insert into {{ this }} values (2, 0)"}
NIGHTS = "select 1 as night, 10 as amount", "select 2 as night, error('a bad row')::integer as amount"

with serving() as c:
    dbt = Dbt(c.root / "p")
    for night, query in enumerate(NIGHTS):
        for name, hook in HOOKS.items():
            dbt.write(f"models/{name}.sql", f"{{{{ config(materialized='incremental', pre_hook={[hook] * night}) }}}} {query}")
        assert set(dbt("run").values()) == {"error" if night else "success"}, dbt.said
    control, rows = (run(f"FROM mart.{name} ORDER BY ALL") for name in HOOKS)
    assert control == [(1, 10)], control
verdict(rows == [(1, 10)], f"the model failed, and has {rows}, where it had [(1, 10)]")
