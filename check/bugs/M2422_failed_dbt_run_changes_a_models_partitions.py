"""A model that fails stays as it was (promise 75).

An insert_overwrite model is partitioned by day. An edit partitions it by depot, and its post-hook rejects the full refresh. The edit is undone,
and the next night's run should work. The control's edit has only the failing hook. It needs bin/tools/dbt.
"""
from pathlib import Path

from plain import plain
from trial import verdict

with plain("a/1") as c:
    (models := c.root / "p" / "models").mkdir(parents=True)
    (models.parent / "dbt_project.yml").write_text("name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    (models.parent / "profiles.yml").write_text("p:\n  target: night\n  outputs:\n    night: {type: braid}\n")

    def run(night, column, hook, *flags):
        for name, partition in ("control", "day"), ("edited", column):
            config = f"materialized='incremental', incremental_strategy='insert_overwrite', partition_by='{partition}', post_hook=\"{hook}\""
            (models / f"{name}.sql").write_text(f"{{{{ config({config}) }}}} select {night} as k, 'x' as depot, date '2027-01-0{night}' as day")
        return c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", "DO_NOT_TRACK=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                     Path("bin/tools/dbt").resolve(), "run", *flags, "--project-dir", models.parent, "--profiles-dir", models.parent, limit=300)[1]

    assert "PASS=2" in (out := run(1, "day", "select 1")), out
    assert "ERROR=2" in (out := run(2, "depot", "select error('rejected')", "--full-refresh")), out
    out = run(3, "day", "select 1")
    assert "TOTAL=2" in out, out
    wanted, seen = (c.must("sql", "--format", "csv", f"SELECT k FROM {name} ORDER BY k").split()[1:] for name in ("control", "edited"))
    assert wanted == ["1", "3"], wanted
verdict(seen == wanted, f"the model has {seen} for {wanted}; {[line.strip() for line in out.splitlines() if 'PARTITION' in line]}")
