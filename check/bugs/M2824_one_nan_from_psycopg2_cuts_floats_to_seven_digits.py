"""Braid keeps the numbers that a driver sends exact, or refuses the query (docs/clients.md).

A NaN or an infinity must not change the numbers beside it. The control has None and a finite bound.
"""
import json
import math
import os

import psycopg2
from plain import plain
from psycopg2.extras import execute_values
from trial import verdict

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    db = psycopg2.connect("")
    db.autocommit = True
    cursor = db.cursor()
    cursor.execute("CREATE TABLE t AS SELECT range AS id, 0::DOUBLE AS price FROM range(16777216, 16777218)")

    def play(missing, bound):
        execute_values(cursor, "MERGE INTO t USING (VALUES %s) v(id, price) ON t.id = v.id WHEN MATCHED THEN UPDATE SET price = v.price",
                       [(16777216, 1234567.89), (16777217, missing)])
        cursor.execute("SELECT min(price), count(*) FILTER (id BETWEEN %s AND %s) FROM t", [16777217, bound])
        return cursor.fetchone()

    assert play(None, 10**12) == (1234567.89, 1)
    got = play(math.nan, math.inf)
    db.close()
verdict(got == (1234567.89, 1), f"1234567.89 was stored as {got[0]}, and {got[1]} ids are in a range that has 1")
