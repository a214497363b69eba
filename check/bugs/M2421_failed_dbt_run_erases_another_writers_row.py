"""A confirmed write is not lost, and a model that fails keeps its old rows (docs/dbt.md).

An incremental model has lost a column, and its main statement waits for a failed load of its source. Meanwhile someone inserts a row into the
model's table. Then the waiting job is cancelled. The control does the same under append_new_columns. It needs bin/tools/dbt.
"""
import json
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from plain import plain
from trial import eventually, verdict

with plain("a/1") as c, ThreadPoolExecutor() as background:
    (models := c.root / "p" / "models").mkdir(parents=True)
    (models.parent / "dbt_project.yml").write_text("name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    (models.parent / "profiles.yml").write_text("p:\n  target: night\n  outputs:\n    night: {type: braid, threads: 2}\n")

    def run(query):
        for name, approach in ("control", "append_new_columns"), ("synced", "sync_all_columns"):
            (models / f"{name}.sql").write_text(f"{{{{ config(materialized='incremental', on_schema_change='{approach}') }}}}\n{query}")
        return c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", "DO_NOT_TRACK=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                     Path("bin/tools/dbt").resolve(), "run", "--project-dir", models.parent, "--profiles-dir", models.parent, limit=300)[1]

    def waiting():
        jobs = [json.loads(line) for line in c.must("jobs", "--json").splitlines()]
        return [job["id"] for job in jobs if job["state"] != "finished" and "gave up a load" in c.must("status", job["id"])]

    c.load("a", "source", [1])
    assert "PASS=2" in (out := run("select k, 'x' as note from source")), out
    (broken := c.root / "broken.parquet").write_text("not Parquet")
    assert c.run("load", "source", broken, site="a")[0] == 1

    night = background.submit(run, "select k from source")
    eventually(lambda: len(waiting()) == 2, "both models waited for their source")
    for name in "control", "synced":
        c.must("sql", f"INSERT INTO {name} (k) VALUES (777)")
        assert c.sql(f"SELECT k FROM {name} ORDER BY k", limit=120)[1] == ["1", "777"]
    for job in waiting():
        c.must("cancel", job)
    assert "ERROR=2" in night.result(), night.result()
    wanted, seen = (c.must("sql", "--format", "csv", f"SELECT k FROM {name} ORDER BY k").split()[1:] for name in ("control", "synced"))
    assert wanted == ["1", "777"], wanted
verdict(seen == wanted, f"after the failed run the table has {seen} for {wanted}")
