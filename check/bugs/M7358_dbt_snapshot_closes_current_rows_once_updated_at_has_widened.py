"""A dbt snapshot keeps one current row for each key, or fails (docs/dbt.md). It needs bin/tools/dbt.

The source's updated_at widens from DATE to TIMESTAMP, as a loaded table's may. The snapshot cuts the new time to a date in dbt_valid_from.
So the next run takes the unchanged row for a newer one, closes it, and opens none. In the control the column is a TIMESTAMP from the start.
"""
from client_sessions import *

FIRST = {"control": "TIMESTAMP '2026-01-01'", "history": "DATE '2026-01-01'"}

with serving("a/1") as c:
    dbt = Dbt(c.root / "p")
    for name, time in FIRST.items():
        run(f"CREATE TABLE {name}_source AS SELECT 1 AS id, 'silver' AS tier, {time} AS changed")
        config = "{{ config(unique_key='id', strategy='timestamp', updated_at='changed') }}"
        dbt.write(f"snapshots/{name}.sql", f"{{% snapshot {name} %}}{config} select * from public.{name}_source {{% endsnapshot %}}")
    assert dbt("snapshot") == dict.fromkeys(FIRST, "success"), dbt.said
    for name in FIRST:
        run(f"CREATE OR REPLACE TABLE {name}_source AS SELECT 1 AS id, 'gold' AS tier, TIMESTAMP '2026-01-02 10:30:00' AS changed")
    dbt("snapshot")
    told = dbt("snapshot")
    current = {name: run(f"SELECT tier FROM mart.{name} WHERE dbt_valid_to IS NULL") for name in FIRST}
    assert told["control"] == "success" and current["control"] == [("gold",)], dbt.said
verdict(current["history"] == [("gold" if told["history"] == "success" else "silver",)], f"dbt said {told['history']}, and the customer's current rows are {current['history']}")
