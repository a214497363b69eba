"""A stale backup is not restored if someone else has changed the table since (docs/dbt.md).

A model with a post-hook fails in its own query, and leaves its backup. Someone takes the table away from its readers by a rename, corrects it, and
renames it back. The next run fails too. The control is corrected under its own name. It needs bin/tools/dbt.
"""
from pathlib import Path

from plain import plain
from trial import verdict

with plain("a/1") as c:
    (models := c.root / "p" / "models").mkdir(parents=True)
    (models.parent / "dbt_project.yml").write_text("name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    (models.parent / "profiles.yml").write_text("p:\n  target: night\n  outputs:\n    night: {type: braid}\n")

    def run():
        return c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", "DO_NOT_TRACK=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                     Path("bin/tools/dbt").resolve(), "run", "--project-dir", models.parent, "--profiles-dir", models.parent, limit=300)[1]

    for name in "control", "renamed":
        (models / f"{name}.sql").write_text("{{ config(materialized='table', post_hook='select 1') }} select k::int as k from source")
    c.must("sql", "CREATE TABLE source AS SELECT '1' AS k")
    assert "PASS=2" in (out := run()), out
    c.must("sql", "UPDATE source SET k = 'oops'")
    assert "ERROR=2" in (out := run()), out
    c.must("sql", "INSERT INTO control VALUES (7)")
    c.must("sql", "ALTER TABLE renamed RENAME TO mending; INSERT INTO mending VALUES (7); ALTER TABLE mending RENAME TO renamed")
    assert "ERROR=2" in (out := run()), out
    wanted, seen = (c.must("sql", "--format", "csv", f"FROM {name} ORDER BY k").split()[1:] for name in ("control", "renamed"))
    assert wanted == ["1", "7"], wanted
verdict(seen == wanted, f"after the failed run the model has {seen} for {wanted}")
