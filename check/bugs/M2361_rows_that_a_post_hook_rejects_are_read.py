"""Rows that a dbt model's post-hook rejects should never be read under the model's name. It needs bin/tools/dbt.

The first hook stands for any reader that comes before the second has ended. It reads through a view, which has the model's own name, since
`this` in a hook must show the new rows. An incremental model must not keep such rows either.
"""
from plain import plain
from seeds import dbt
from trial import verdict

CHECK = "select error('negative') from {{ this }} where k < 0"
READ = "{% if var('k') < 0 %} create table seen as from reader {% endif %}"
MODELS = {
    "models/whole.sql": "{{ config(materialized='table', post_hook=%r) }} select {{ var('k') }} as k" % [READ, CHECK],
    "models/growing.sql": "{{ config(materialized='incremental', post_hook=%r) }} select {{ var('k') }} as k" % [CHECK],
}

with plain("a/1") as c:
    assert "PASS=2" in (out := dbt(c, MODELS, "run", "--vars", "k: 1")), out
    c.must("sql", "CREATE VIEW reader AS FROM whole")
    assert "ERROR=2" in (out := dbt(c, MODELS, "run", "--vars", "k: -1")), out
    rows = {table: c.must("sql", "--format", "csv", f"FROM {table} ORDER BY k").splitlines()[1:] for table in ("whole", "seen", "growing")}
    assert rows["whole"] == ["1"], rows
verdict(rows["seen"] == rows["growing"] == ["1"], rows)
