"""A dbt run that succeeds leaves models that can be read, and one that fails leaves them as they were (docs/analysts.md; promises 75 and 81).

`dbt clone --full-refresh` is run without its `--target`, so each model is cloned onto itself. The table's rows must stay, whether or not the command fails.
The control clones to another target. It needs bin/tools/dbt.
"""
import shutil
from pathlib import Path

from plain import plain
from trial import verdict

with plain("a/1") as c:
    (models := (project := c.root / "p") / "models").mkdir(parents=True)
    (project / "dbt_project.yml").write_text("name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    (project / "profiles.yml").write_text("p:\n  target: night\n  outputs:\n    night: {type: braid, schema: night}\n    trial: {type: braid, schema: trial}\n")
    (models / "totals.sql").write_text("{{ config(materialized='table') }} select sum(k) as k from source")

    def dbt(*words):
        return c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", "DO_NOT_TRACK=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                     Path("bin/tools/dbt").resolve(), *words, "--project-dir", project, "--profiles-dir", project, limit=100)[0]

    c.load("a", "source", [1, 2])
    assert dbt("run") == 0
    clone = ["clone", "--full-refresh", "--state", shutil.copytree(project / "target", project / "state")]
    assert dbt(*clone, "--target", "trial") == 0 and c.sql("FROM trial.totals")[1] == c.sql("FROM night.totals")[1] == ["3"]
    code = dbt(*clone)
    _, rows, error = c.sql("FROM night.totals")
verdict(rows == ["3"], f"dbt exited with {code}, and the model gives {rows or error}")
