"""A cast to numeric directly inside round keeps the places that are asked for (docs/clients.md).

The control has the number of places as a literal.
"""
import json
import os
from decimal import Decimal

import psycopg
from plain import plain
from trial import verdict

WANT = Decimal("0.956267255")

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    with psycopg.connect(autocommit=True) as db:
        db.execute("CREATE TABLE t AS SELECT 0.9562672548360985::DOUBLE AS x")
        assert db.execute("SELECT round(x::numeric, 9) FROM t").fetchone()[0] == WANT
        try:
            got = db.execute("SELECT round(x::numeric, %s) FROM t", [9]).fetchone()[0]
        except psycopg.NotSupportedError:
            got = None
verdict(got in (WANT, None), f"rounding to 9 places gave {got}")
