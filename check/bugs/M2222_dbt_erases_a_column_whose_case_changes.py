"""Confirmed data is not lost (the brief), and dbt builds incremental models (promise 39d).

A model's column KG is now spelled kg, which is the same name to braid. Its old values must stay, and no column may be added.
The control keeps the spelling. It needs bin/tools/dbt.
"""
from pathlib import Path

from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    project = c.root / "p"

    def write(name, text):
        (project / name).parent.mkdir(parents=True, exist_ok=True)
        (project / name).write_text(text)

    def build():
        code, out, error = c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                                 Path("bin/tools/dbt").resolve(), "build", "--project-dir", project, "--profiles-dir", project, limit=300)
        assert "TOTAL=" in out, (code, out, error)
        return code

    def rows(query):
        return c.must("sql", "--format", "csv", query).splitlines()[1:]

    write("dbt_project.yml", "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    write("profiles.yml", "p:\n  target: night\n  outputs:\n    night: {type: braid}\n")

    def model(name, approach, query):
        write(f"models/{name}.sql", f"{{{{ config(materialized='incremental', on_schema_change='{approach}') }}}}\n{query}")

    approaches = {"control": "sync_all_columns", "synced": "sync_all_columns", "appended": "append_new_columns"}
    for name, approach in approaches.items():
        model(name, approach, "SELECT 1 AS id, 10 AS KG")
    assert build() == 0
    for name, approach in approaches.items():
        model(name, approach, "SELECT 2 AS id, 20 AS " + ("KG" if name == "control" else "kg"))
    code = build()
    seen = {name: rows(f"FROM {name} ORDER BY id") for name in approaches}
    assert seen["control"] == ["1,10", "2,20"], seen
    verdict(seen["synced"] == seen["appended"] == seen["control"], f"dbt exits with {code}, and the tables have {seen}")
