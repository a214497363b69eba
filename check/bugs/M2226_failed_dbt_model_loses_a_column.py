"""A model that fails keeps its old rows (docs/dbt.md).

A bad edit of an incremental model misspells one column, makes another an integer, and has a cast that fails. The edit is then undone.
The control makes the same edit under append_new_columns. It needs bin/tools/dbt.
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

    def models(query):
        for name, approach in ("control", "append_new_columns"), ("synced", "sync_all_columns"):
            write(f"models/{name}.sql", f"{{{{ config(materialized='incremental', on_schema_change='{approach}') }}}}\n{query}")
        return build()

    assert models("SELECT 1 AS id, 10 AS kg, 2.75 AS price") == 0
    assert models("SELECT ('x' || range)::INT AS id, 20 AS kgg, 3 AS price FROM range(1)") == 1
    assert models("SELECT 2 AS id, 20 AS kg, 3.25 AS price") == 0
    wanted, seen = (rows(f"SELECT id, kg, price FROM {name} ORDER BY id") for name in ("control", "synced"))
    assert wanted == ["1,10,2.75", "2,20,3.25"], wanted
    verdict(seen == wanted, f"after a run that failed, the table has {seen} for {wanted}")
