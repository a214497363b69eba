"""A model that dbt reports as built has its new rows. It needs bin/tools/dbt.

Projects from Postgres and Redshift have hooks that step out of dbt's transaction and back in: commit, something, begin. dbt then commits.
Here a pre-hook's BEGIN opens a real transaction, which holds the model's statement. The adapter's commit does nothing, so that is never run.
The control's hooks leave no transaction open.
"""
from client_sessions import *

HOOKS = {"control": "pre_hook=['commit', 'select 1']", "daily": "pre_hook=['commit', 'select 1', 'begin']"}

with serving() as c:
    dbt = Dbt(c.root / "p")
    for night in 1, 2:
        for name, hooks in HOOKS.items():
            dbt.write(f"models/m_{name}.sql", f"{{{{ config(materialized='table', {hooks if night == 2 else ''}) }}}} select {night} as night")
        told = dbt("run")
        assert night == 2 or set(told.values()) == {"success"}, dbt.said
    seen = {name: (told[f"m_{name}"], run(f"FROM mart.m_{name}")[0][0]) for name in HOOKS}
    assert seen.pop("control") == ("success", 2), dbt.said
verdict(all(outcome in (("success", 2), ("error", 1)) for outcome in seen.values()), f"on night 2, what dbt said and the night that each model has: {seen}")
