"""round(x::numeric, 2) is the usual way to round a floating-point column in Postgres, and must not round the column's binary error.

Postgres and plain DuckDB both give 2.68 for the REAL 2.675. The control has the same value as a DOUBLE.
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

        db.execute("CREATE TABLE t AS SELECT 2.675::DOUBLE AS wide, 2.675::REAL AS narrow, 0.35::REAL AS kg")
        assert value("SELECT round(wide::numeric, 2)::text FROM t") == "2.68"
        got = {query: (value(query), want) for query, want in {
            "SELECT round(narrow::numeric, 2)::text FROM t": "2.68",
            "SELECT round(kg::numeric, 1)::text FROM t": "0.4",
        }.items()}
verdict(all(seen in (None, want) for seen, want in got.values()), f"what came, and what Postgres gives: {got}")
