"""A dbt model that fails keeps its old rows (docs/dbt.md), also if a pre-hook drops or replaces its table. To refuse that hook is right too.

The control's hook truncates the table, which is refused. It needs bin/tools/dbt.
"""
from pathlib import Path

from plain import plain
from trial import verdict

HOOKS = {
    "control": "truncate {{ this }}",
    "dropped": "drop table if exists {{ this }}",
    "replaced": "create or replace table {{ this }} as from {{ this }} where k < 2",
    "commented": "delete from /* the last day */ {{ this }} where k = 2",
}


def write(name, text):
    (project / name).parent.mkdir(parents=True, exist_ok=True)
    (project / name).write_text(text)


def build():
    code, out, error = c.run("env", "--", "env", "PYTHONDONTWRITEBYTECODE=1", f"PYTHONPATH={Path('adapters/dbt-braid').resolve()}",
                             Path("bin/tools/dbt").resolve(), "build", "--project-dir", project, "--profiles-dir", project, limit=300)
    assert "TOTAL=" in out, (code, out, error)
    return out


def rows(name):
    code, found, error = c.sql(f"FROM {name} ORDER BY k", limit=180)
    assert code == 0 or "does not exist" in error, error
    return found


with plain("a/1") as c:
    project = c.root / "p"
    write("dbt_project.yml", "name: p\nprofile: p\nflags: {send_anonymous_usage_stats: false}\n")
    write("profiles.yml", "p:\n  target: night\n  outputs:\n    night: {type: braid}\n")
    for name in HOOKS:
        write(f"models/{name}.sql", "{{ config(materialized='table') }} SELECT unnest([1, 2]) AS k")
    assert "ERROR=0" in build()
    for name, hook in HOOKS.items():
        write(f"models/{name}.sql", f"{{{{ config(materialized='table', pre_hook='{hook}') }}}} SELECT 'bad'::INT AS k")
    assert f"ERROR={len(HOOKS)}" in build()
    seen = {name: rows(name) for name in HOOKS}
assert seen["control"] == ["1", "2"], seen
verdict(all(found == seen["control"] for found in seen.values()), f"after every model has failed, the tables have {seen}")
