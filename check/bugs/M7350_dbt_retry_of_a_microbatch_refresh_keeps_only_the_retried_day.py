"""`dbt retry` completes a microbatch model, and takes no day out of it (docs/dbt.md). It needs bin/tools/dbt.

A full refresh of four days fails on the third, whose source has a bad value. That is corrected, and `dbt retry` runs the third day.
The adapter replaces the whole table with that one batch, and dbt reports success. The control is the same failure and retry without --full-refresh.
"""
from client_sessions import *

MODEL = """{{ config(materialized='incremental', incremental_strategy='microbatch', event_time='ts', begin='2026-01-01', batch_size='day') }}
select ts, kg::int as kg from {{ source('raw', 'scans') }}"""
DAYS = "--event-time-start", "2026-01-01", "--event-time-end", "2026-01-05"


def fail_and_retry(*flags):
    run("UPDATE raw.scans SET kg = 'x' WHERE kg = '3'")
    assert dbt("run", *DAYS, *flags) != {"weights": "success"}, dbt.said
    run("UPDATE raw.scans SET kg = '3' WHERE kg = 'x'")
    return dbt("retry")["weights"], [day for day, in run("SELECT day(ts) FROM mart.weights ORDER BY 1")]


with serving("a/1") as c:
    run("CREATE SCHEMA raw", "CREATE TABLE raw.scans AS SELECT make_timestamp(2026, 1, range, 10, 0, 0) AS ts, range::VARCHAR AS kg FROM range(1, 5)")
    dbt = Dbt(c.root / "p")
    dbt.write("models/sources.yml", "sources: [{name: raw, tables: [{name: scans, config: {event_time: ts}}]}]\n")
    dbt.write("models/weights.sql", MODEL)
    assert fail_and_retry() == ("success", [1, 2, 3, 4]), dbt.said
    told, days = fail_and_retry("--full-refresh")
verdict(days == [1, 2, 3, 4] or told != "success" and {1, 2, 4} <= set(days), f"dbt retry said {told}, and of the days 1 to 4 the model has {days}")
