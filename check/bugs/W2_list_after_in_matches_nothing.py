"""`route IN $1` with a list gives DuckDB's answer, which is the rows in that list, or an error, as in Postgres.

psycopg sends a list of strings without a type. The control is `route = ANY($1)`.
"""
import json
import os

import duckdb
import psycopg
from plain import plain
from trial import verdict

routes, wanted = ["HAM", "LOS", "OSA"], ["HAM", "LOS"]

with plain("a/1") as c:
    c.load("a", "t", routes)
    os.environ.update(json.loads(c.must("env", "--json")))

    def count(condition):
        try:
            with psycopg.connect() as connection:
                return connection.execute(f"SELECT count(*) FROM t WHERE {condition}", [wanted]).fetchone()[0]
        except psycopg.DatabaseError as error:
            print(condition, "gave an error:", error)

    assert (count("k = ANY(%s)"), count("k <> ALL(%s)")) == (2, 1)
    want = {f"k {test} %s": duckdb.execute(f"SELECT count(*) FROM unnest($2) t(k) WHERE k {test} $1", [wanted, routes]).fetchone()[0] for test in ("IN", "NOT IN")}
    got = {condition: count(condition) for condition in want}
verdict(all(got[condition] in (None, rows) for condition, rows in want.items()), f"braid counts {got}, and DuckDB {want}")
