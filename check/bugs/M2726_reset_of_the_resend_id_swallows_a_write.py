"""Each statement that a Postgres client sends under braid.resend_id takes effect once (docs/clients.md).

A connection has an id among its options, sets another for one message, and resets it. Its next INSERT is new, though it has the text of an earlier one.
In the control the other id is set with SET LOCAL, so no RESET is needed.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))

    def play(table, *between):
        c.must("sql", f"CREATE TABLE {table} AS SELECT 0 AS k LIMIT 0")
        with psycopg.connect(autocommit=True, options=f"-c braid.resend_id={table}") as db:
            for message in "{}", *between, "{}":
                db.execute(message.format(f"INSERT INTO {table} VALUES (1)"))
            return db.execute(f"SELECT count(*) FROM {table}").fetchone()[0]

    assert play("control", "SET LOCAL braid.resend_id = 'first'; {}") == 3
    rows = play("tried", "SET braid.resend_id = 'second'; {}", "RESET braid.resend_id")
verdict(rows == 3, f"three inserts were confirmed, and the table has {rows} rows")
