"""An attached log gains a fraction, which only the model's own job finds. The model must keep it. It needs bin/tools/dbt.

The pre-hook's zone must still hold when the statement is sent again.
"""
from plain import plain
from seeds import dbt
from sources import attachable_folder
from trial import verdict

CONFIG = """{{ config(materialized='incremental', unique_key='id', pre_hook="set timezone = 'Asia/Tokyo'") }}"""
MODELS = {"models/parcels.sql": CONFIG + " select *, hour(timestamptz '2027-01-04 00:00+00') as zone from scans"}

with plain("a/1") as c:
    (logs := attachable_folder(c) / "logs").mkdir()
    (logs / "1.jsonl").write_text('{"id": 1, "kg": 3}\n')
    c.must("attach", "scans", logs)
    assert "PASS=1" in (out := dbt(c, MODELS, "run")), out
    (logs / "2.jsonl").write_text('{"id": 2, "kg": 0.4}\n')
    out = dbt(c, MODELS, "run")
    rows = c.sql("FROM parcels ORDER BY id")[1]
verdict("PASS=1" in out and rows == ["1,3.0,9", "2,0.4,9"], (rows, out[-600:]))
