"""A cast to numeric that stands before a division must not turn the exact arithmetic to its left into that of doubles.

In a * b::numeric / c the dividend is the product, and not the cast. Postgres and plain DuckDB both multiply exactly. The control has brackets around the product.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    with psycopg.connect(autocommit=True) as db:
        def value(query):
            try:
                return db.execute(query).fetchone()[0]
            except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
                print(query, "was refused:", error)

        db.execute("CREATE TABLE t AS SELECT 0.29::DECIMAL(10, 2) AS share, 100 AS qty, 29 AS per_box, 1.10::DECIMAL(10, 2) AS factor")
        assert value("SELECT floor((share * qty::numeric) / per_box) FROM t") == 1
        assert value("SELECT ceil((factor * qty::numeric) / 10) FROM t") == 11
        got = {query: (value(query), want) for query, want in {
            "SELECT floor(share * qty::numeric / per_box) FROM t": 1,
            "SELECT ceil(factor * qty::numeric / 10) FROM t": 11,
            "SELECT count(*) FROM t WHERE share * qty::numeric / per_box >= 1": 1,
        }.items()}
verdict(all(seen in (None, want) for seen, want in got.values()), f"what came, and what Postgres gives: {got}")
