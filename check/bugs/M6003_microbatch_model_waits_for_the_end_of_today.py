"""`dbt build` after midnight must finish a microbatch model whose source has all of yesterday (docs/dbt.md, docs/streams.md).

dbt always makes a last batch for today, up to the coming midnight. That batch waits for rows that cannot have come, until the model's deadline, so every night fails.
One source is loaded day by day, and one has a watermark that is up to date. The control passes `--event-time-end`, which leaves today's batch out.
"""
import datetime

from nightly import TODAY, ago, dbt_project
from plain import plain, wait_out_midnight
from trial import verdict

SOURCES = "sources:\n- name: raw\n  schema: public\n  tables:\n  - {name: daily, config: {event_time: day}}\n  - {name: streamed, config: {event_time: day}}\n"
MODEL = """{{ config(materialized='incremental', incremental_strategy='microbatch', event_time='day', batch_size='day', begin='BEGIN', partition_by='day', deadline='30s') }}
SELECT day, count(*) AS n FROM {{ source('raw', 'TABLE') }} GROUP BY day""".replace("BEGIN", str(ago(2)))
TABLES = "daily", "streamed"


def play(name, *flags):
    dbt = dbt_project(c, name, {"models/sources.yml": SOURCES} | {f"models/{name}_{table}.sql": MODEL.replace("TABLE", table) for table in TABLES})
    code, out, _ = c.run(*dbt, "build", "--threads", "2", *flags, limit=200)
    assert code in (0, 1), out
    rows = [c.sql(f"SELECT sum(n) FROM {name}_{table}")[1] for table in TABLES]
    return code == 0 and rows == [["4"], ["4"]], [line.strip() for line in out.splitlines() if "is failed" in line or "Done." in line]


wait_out_midnight()
with plain("a/1") as c:
    for table in TABLES:
        for days in 2, 1:
            c.load("a", table, [days, days + 10], f"day={ago(days)}")
    c.must("declare", "streamed", "--watermark", "day")
    c.must("load", "streamed", "--through", f"{datetime.datetime.now(datetime.UTC):%FT%H:%M}", site="a")
    control = play("control", "--event-time-start", ago(2), "--event-time-end", TODAY)
    assert control[0], control
    right, seen = play("plain")
verdict(right, seen)
