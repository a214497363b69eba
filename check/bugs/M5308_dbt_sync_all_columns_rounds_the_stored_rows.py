"""When an incremental model's types change, "a value that a cast would change fails the model" (docs/dbt.md). It needs bin/tools/dbt.

Under on_schema_change='sync_all_columns' the stored rows are cast to the query's new types with no check, and the run succeeds.
The first night's price of 2.75 becomes 3, its time of day is cut off, and its id of 16 digits changes. The control has append_new_columns.
"""
from client_sessions import *

NIGHTS = {
    1: "select 1 as night, 2.75::double as price, timestamp '2027-01-04 10:30' as seen",
    2: "select 2 as night, 3 as price, date '2027-01-05' as seen",
}
# Here the type widens, as a source's does when it gets its first fraction.
WIDENED = {1: "select 1 as night, 9007199254740993 as id", 2: "select 2 as night, 0.5::double as id"}
CHECKS = {"prices": "SELECT price = 2.75 AND seen = TIMESTAMP '2027-01-04 10:30', price, seen::VARCHAR", "ids": "SELECT id::HUGEINT = 9007199254740993, id::VARCHAR"}

with serving() as c:
    dbt = Dbt(c.root / "p")
    for night in 1, 2:
        for approach in "append_new_columns", "sync_all_columns":
            for name, queries in ("prices", NIGHTS), ("ids", WIDENED):
                dbt.write(f"models/{name}_{approach}.sql", f"{{{{ config(materialized='incremental', on_schema_change='{approach}') }}}} {queries[night]}")
        told = dbt("run")
        assert night == 2 or set(told.values()) == {"success"}, dbt.said
    first_night = lambda approach: {name: run(f"{check} FROM mart.{name}_{approach} WHERE night = 1")[0] for name, check in CHECKS.items()}
    control, seen = first_night("append_new_columns"), first_night("sync_all_columns")
    assert all(row[0] for row in control.values()), control
verdict(all(row[0] for row in seen.values()),
        f"dbt said {[told[name + '_sync_all_columns'] for name in CHECKS]}, and the first night's (2.75, 10:30) and 9007199254740993 are now {[row[1:] for row in seen.values()]}")
