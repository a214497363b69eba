"""A model that fails keeps its old rows, and a table is restored if a post-hook fails (docs/dbt.md).

A full refresh partitions a model by a new column, and its post-hook rejects the rows. A mended model is then built.
The control keeps the old partition column. It needs bin/tools/dbt.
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
                                 Path("bin/tools/dbt").resolve(), "build", "--full-refresh", "--project-dir", project, "--profiles-dir", project, limit=300)
        assert "TOTAL=" in out, (code, out, error)
        return code

    def rows(query):
        return c.must("sql", "--format", "csv", query).splitlines()[1:]

    write("dbt_project.yml", "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    write("profiles.yml", "p:\n  target: night\n  outputs:\n    night: {type: braid}\n")

    def models(query, column):
        for name, by in ("control", "kg"), ("moved", column):
            hook = "SELECT error('negative') FROM {{ this }} WHERE kg < 0"
            write(f"models/{name}.sql", "{{ " + f"config(materialized='incremental', partition_by='{by}', post_hook=\"{hook}\")" + " }}\n" + query)
        build()
        return rows("SELECT kg FROM control"), rows("SELECT kg FROM moved")

    assert models("SELECT 1 AS kg", "kg") == (["1"], ["1"])
    wanted, seen = zip(models("SELECT -2 AS kg, 'x' AS depot", "depot"), models("SELECT 3 AS kg, 'x' AS depot", "depot"))
    assert wanted == (["1"], ["3"]), wanted
    verdict(seen == wanted, f"after the rejected run and the mended one, the table has {seen} for {wanted}")
