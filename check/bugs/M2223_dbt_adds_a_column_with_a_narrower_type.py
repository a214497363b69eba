"""dbt builds incremental models and snapshots (promise 39d), and their values are DuckDB's (promise 1).

Incremental models and a snapshot gain a column, which must have its query's type. The controls have that column from the start.
It needs bin/tools/dbt.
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
    values = {"nanoseconds": "'2027-01-01 00:00:00.123456789'::TIMESTAMP_NS", "hashed": "hash(1)"}

    def models(night):
        for name, value in values.items():
            for kind in "control", "grown":
                query = f"SELECT {night} AS id" + f", {value} AS v" * (kind == "control" or night == 2)
                write(f"models/{kind}_{name}.sql", "{{ config(materialized='incremental', on_schema_change='append_new_columns') }}\n" + query)
                write(f"snapshots/{kind}_{name}_history.sql", f"{{% snapshot {kind}_{name}_history %}}"
                      + "{{ config(unique_key='id', strategy='check', check_cols='all') }}\n" + query + "\n{% endsnapshot %}")

    models(1)
    assert build() == 0
    models(2)
    build()
    wrong = []
    for name in [*values, *(name + "_history" for name in values)]:
        wanted, seen = (rows(f"SELECT v::VARCHAR FROM {kind}_{name} WHERE id = 2") for kind in ("control", "grown"))
        assert len(wanted) == 1, wanted
        wrong += [f"{name} has {seen} for {wanted}"] * (seen != wanted)
    verdict(not wrong, "; ".join(wrong) or "the new columns have their values")
