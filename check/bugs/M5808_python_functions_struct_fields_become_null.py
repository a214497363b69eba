"""A Python function's struct comes back with NULL in each field whose name the handler spells otherwise, even only in case.

SQL's names ignore case, so `RETURNS STRUCT(Score DOUBLE)` and a key `score` should match. A name that matches nothing should fail the job.
The control spells the names alike.
"""
from handlers import call, python_cluster
from trial import verdict

DICTS = "(k): return [{'score': v + 0.5, 'label': 'ok'} for v in k.to_pylist()]"
WANT = [f"{k}.5" for k in range(6)]

with python_cluster() as c:
    assert (control := call(c, "(k BIGINT) RETURNS STRUCT(score DOUBLE, label VARCHAR)", DICTS, "f(k).score")) == WANT, control
    seen = {
        "other case": call(c, "(k BIGINT) RETURNS STRUCT(Score DOUBLE, Label VARCHAR)", DICTS, "coalesce(f(k).score::VARCHAR, 'NULL')"),
        "other names": call(c, "(k BIGINT) RETURNS STRUCT(score DOUBLE)", "(k): return pa.StructArray.from_arrays([pc.add(k, 0.5)], ['risk'])", "coalesce(f(k).score::VARCHAR, 'NULL')"),
    }
verdict(all(rows in (None, WANT) for rows in seen.values()), f"the scores are {WANT}, and braid gives {seen}")
