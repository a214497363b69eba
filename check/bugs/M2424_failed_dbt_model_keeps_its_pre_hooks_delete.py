"""A model that fails keeps its old rows (docs/dbt.md).

An incremental model's pre-hook deletes the rows that its query is to write again, and that query then fails.
The control does the same with the strategy delete+insert. It needs bin/tools/dbt.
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

    for name, config in {
        "control": "incremental_strategy='delete+insert', unique_key='id'",
        "hooked": "pre_hook='{% if is_incremental() %} delete from {{ this }} where id in (select id from source) {% endif %}'",
    }.items():
        (models / f"{name}.sql").write_text("{{ config(materialized='incremental', " + config + ") }} select id, kg::int as kg from source")
    c.must("sql", "CREATE TABLE source AS FROM (VALUES (1, '10'), (2, '20')) v(id, kg)")
    assert "PASS=2" in (out := run()), out
    c.must("sql", "CREATE OR REPLACE TABLE source AS SELECT 2 AS id, 'oops' AS kg")
    assert "ERROR=2" in (out := run()), out
    wanted, seen = (c.must("sql", "--format", "csv", f"FROM {name} ORDER BY id").split()[1:] for name in ("control", "hooked"))
    assert wanted == ["1,10", "2,20"], wanted
verdict(seen == wanted, f"after the failed run the model has {seen} for {wanted}")
