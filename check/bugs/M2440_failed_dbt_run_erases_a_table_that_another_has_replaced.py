"""If someone else has written to a table that is to be restored, both tables stay (docs/dbt.md).

An incremental model has lost a column, and its main statement waits for a failed load of its source. Meanwhile someone corrects the model's
table with CREATE OR REPLACE. Then the waiting job is cancelled. In the control the correction is an INSERT. It needs bin/tools/dbt.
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
        for name in "control", "replaced":
            (models / f"{name}.sql").write_text("{{ config(materialized='incremental', on_schema_change='sync_all_columns') }}\n" + query)
        return c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", "DO_NOT_TRACK=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                     Path("bin/tools/dbt").resolve(), "run", "--project-dir", models.parent, "--profiles-dir", models.parent, limit=300)[1]

    def waiting():
        jobs = [json.loads(line) for line in c.must("jobs", "--json").splitlines()]
        return [job["id"] for job in jobs if job["state"] != "finished" and "gave up a load" in c.must("status", job["id"])]

    def rows(name):
        return c.must("sql", "--format", "csv", f"SELECT k FROM {name} ORDER BY k").split()[1:]

    c.load("a", "source", [1])
    assert "PASS=2" in (out := run("select k, 'x' as note from source")), out
    (broken := c.root / "broken.parquet").write_text("not Parquet")
    assert c.run("load", "source", broken, site="a")[0] == 1

    night = background.submit(run, "select k from source")
    eventually(lambda: len(waiting()) == 2, "both models waited for their source")
    c.must("sql", "INSERT INTO control (k) VALUES (777)")
    c.must("sql", "CREATE OR REPLACE TABLE replaced AS SELECT k FROM replaced UNION ALL SELECT 777")
    assert rows("control") == rows("replaced") == ["1", "777"]
    for job in waiting():
        c.run("cancel", job)
    assert "ERROR=2" in night.result(), night.result()
    wanted, seen = rows("control"), rows("replaced")
    assert wanted == ["1", "777"], wanted
verdict(seen == wanted, f"after the failed run the table has {seen} for {wanted}")
