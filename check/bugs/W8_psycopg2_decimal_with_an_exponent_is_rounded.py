"""Numeric parameters are never rounded silently (docs/analysts.md, "Postgres clients").

psycopg2 writes a Decimal as Python prints it, and that has an exponent below 0.000001 or after normalize(). Postgres reads it as an exact number.
The control writes the same numbers without an exponent.
"""
import json
import os
from decimal import Decimal

import psycopg2
from plain import plain
from trial import duck, verdict

with plain("a/1") as c:
    duck(f"COPY (SELECT 1000000000000000000 + i AS id FROM range(-10, 10) r(i)) TO '{c.root}/t.parquet'")
    c.must("load", "t", c.root / "t.parquet")
    os.environ.update(json.loads(c.must("env", "--json")))

    def value(query, number):
        try:
            with psycopg2.connect("").cursor() as cursor:
                cursor.execute(query, [number])
                return cursor.fetchone()[0]
        except psycopg2.DatabaseError as error:
            print(query, "gave an error:", error)

    count, scaled, bound, unit = "SELECT count(*) FROM t WHERE id = %s", "SELECT max(id) * %s FROM t", Decimal(10**18), Decimal("0.00000001")
    want = [1, Decimal("10000000000.00000009")]
    assert [value(count, bound), value(scaled, psycopg2.extensions.AsIs(format(unit, "f")))] == want
    got = [value(count, bound.normalize()), value(scaled, unit)]
verdict(all(seen in (None, right) for seen, right in zip(got, want)), f"psycopg2 got {got} for {want}")
