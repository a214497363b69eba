"""A change of a dbt model's partition_by needs --full-refresh (docs/dbt.md). It needs bin/tools/dbt.

An insert_overwrite model has three days, and on night 2 its partition_by is missing. The control fails for that, and keeps its rows.
The other model's column widens that night too. It succeeds, and only night 2's day is left.
"""
from client_sessions import *

MODEL = """{{ config(materialized='incremental', incremental_strategy='insert_overwrite', partition_by=['day'] if var('night') == 1 else []) }}
select range as day, {{ '1' if var('night') == 1 else 'KG' }} as kg from range(1, 4) {% if is_incremental() %} where range = 3 {% endif %}"""

with serving("a/1") as c:
    dbt = Dbt(c.root / "p")
    dbt.write("models/control.sql", MODEL.replace("KG", "2"))
    dbt.write("models/daily.sql", MODEL.replace("KG", "2.5::double"))
    assert dbt("run", "--vars", "{night: 1}") == {"control": "success", "daily": "success"}, dbt.said
    told = dbt("run", "--vars", "{night: 2}")
    days = {name: [day for day, in run(f"SELECT day FROM mart.{name} ORDER BY day")] for name in told}
    assert (told["control"], days["control"]) == ("error", [1, 2, 3]), dbt.said
verdict(days["daily"] == [1, 2, 3], f"dbt said {told['daily']}, and of the days 1 to 3 the model has {days['daily']}")
