"""Rows that a dbt model's post-hook rejects should never be read under the model's name. It needs bin/tools/dbt.

The first hook waits for a seal, and meanwhile another client reads the model through a view. An incremental model must not keep such rows either.
"""
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from seeds import dbt
from trial import eventually, verdict

CHECK = "select error('negative') from {{ this }} where k < 0"
WAIT = "{% if var('k') < 0 %} select count(*) from gate {% endif %}"
MODELS = {
    "models/whole.sql": "{{ config(materialized='table', post_hook=%r) }} select {{ var('k') }} as k" % [WAIT, CHECK],
    "models/growing.sql": "{{ config(materialized='incremental', post_hook=%r) }} select {{ var('k') }} as k" % [CHECK],
}

with plain("a/1") as c:
    assert "PASS=2" in (out := dbt(c, MODELS, "run", "--vars", "k: 1")), out
    c.must("sql", "CREATE VIEW reader AS FROM whole")
    c.load("a", "gate", [1], "day=2027-01-01")
    c.must("declare", "gate", "--sites", "a", "--seal-by", "day")
    with ThreadPoolExecutor() as pool:
        second = pool.submit(dbt, c, MODELS, "run", "--vars", "k: -1")
        eventually(lambda: "from gate" in c.must("jobs", "--active", "--json"), "the first hook waited")
        c.must("sql", "CREATE TABLE seen AS FROM reader")
        c.must("seal", "gate", "day=2027-01-01", site="a")
    assert "ERROR=2" in (out := second.result()), out
    rows = {table: c.must("sql", "--format", "csv", f"FROM {table} ORDER BY k").splitlines()[1:] for table in ("whole", "seen", "growing")}
    assert rows["whole"] == ["1"], rows
verdict(rows["seen"] == rows["growing"] == ["1"], rows)
