"""A subquery selects a parameter or a string, and the outer query casts that column once. Its other uses must get the value that was sent.

The control lists the same two casts in the other order.
"""
import json
import os
from datetime import UTC, datetime

import psycopg
from plain import plain
from trial import verdict

SENT, INSTANT = "2027-01-02 10:00:00+02", datetime(2027, 1, 2, 8, tzinfo=UTC)

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    with psycopg.connect(autocommit=True) as db:
        def stored(table, columns):
            db.execute(f"CREATE TABLE {table} AS SELECT {columns} FROM (SELECT %s) v(x)", [SENT])
            return db.execute(f"SELECT instant FROM {table}").fetchone()[0]

        assert stored("control", "x::timestamptz AS instant, x::timestamp AS wall") == INSTANT
        instant = stored("events", "x::timestamp AS wall, x::timestamptz AS instant")
        text = db.execute("SELECT x::int, x FROM (SELECT '1.0') v(x)").fetchone()[1]
verdict((instant, text) == (INSTANT, "1.0"), f"{SENT} was stored as {instant}, and the text '1.0' came back as {text!r}")
