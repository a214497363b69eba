"""`CAST(g AS FLOAT) = FLOAT '0.1'` is true of 0.1 in both DuckDB and Postgres, whatever else the statement has.

The statement also divides by a cast to FLOAT. The control writes the constant as a cast.
"""
import json
import os

import psycopg
from plain import plain
from trial import duck, verdict

QUERY = "SELECT count(*) FROM t WHERE CAST(g AS FLOAT) = {} AND kg / CAST(n AS FLOAT) > 0"

with plain("a/1") as c:
    duck(f"COPY (SELECT 0.1::DOUBLE AS g, 5 AS kg, 2 AS n) TO '{c.root}/t.parquet'")
    c.must("load", "t", c.root / "t.parquet")
    os.environ.update(json.loads(c.must("env", "--json")))
    with psycopg.connect(autocommit=True) as db:
        control, seen = (db.execute(QUERY.format(constant)).fetchone()[0] for constant in ("'0.1'::FLOAT", "FLOAT '0.1'"))
    assert control == 1, control
verdict(seen == 1, f"the count should be 1, and is {seen}")
