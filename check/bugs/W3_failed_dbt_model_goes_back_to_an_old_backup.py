"""In dbt, "a model that fails stays as it was" (docs/analysts.md).

A model with a post-hook fails in its own query, so its hook never runs. Its table is then corrected in SQL, and the next
run fails in the same way. The corrected rows must stay. The control has no post-hook. Nothing is killed. It needs bin/tools/dbt.
"""
from pathlib import Path

from plain import plain
from trial import verdict

with plain("a/1") as c:
    (models := c.root / "p" / "models").mkdir(parents=True)
    (models.parent / "dbt_project.yml").write_text("name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    (models.parent / "profiles.yml").write_text("p:\n  target: night\n  outputs:\n    night: {type: braid}\n")
    for name, hook in {"control": "", "hooked": ", post_hook='select count(*) from {{ this }}'"}.items():
        (models / f"{name}.sql").write_text("{{ config(materialized='table'" + hook + ") }} select k[2:]::int as k from source")

    def run():
        return c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", "DO_NOT_TRACK=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                     Path("bin/tools/dbt").resolve(), "run", "--project-dir", models.parent, "--profiles-dir", models.parent, limit=100)[1]

    c.load("a", "source", ["n1"])
    assert "PASS=2" in (out := run()), out
    c.load("a", "source", ["n2", "oops"], "", "--append")
    assert "ERROR=2" in (out := run()), out
    for name in ("control", "hooked"):
        c.must("sql", f"CREATE OR REPLACE TABLE {name} AS VALUES (1), (2), (3)")
    assert "ERROR=2" in (out := run()), out
    rows = {name: c.sql(f"FROM {name} ORDER BY 1")[1] for name in ("control", "hooked")}
    assert rows["control"] == ["1", "2", "3"], rows
verdict(rows["hooked"] == rows["control"], f"after the failed run the model has {rows['hooked']}; before it, {rows['control']}")
