"""Bytes are stored as they were sent, or the statement fails. docs/clients.md advises one VALUES list for many rows.

These are the messages that pgx sends for a []byte in its simple and exec modes. The control has 32 rows.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

HEX, BYTES = r"\x00ff10", bytes([0, 255, 16])

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    with psycopg.connect(autocommit=True) as db:
        def stored(rows, values=None):
            db.execute("CREATE OR REPLACE TABLE t AS SELECT NULL::BLOB AS digest LIMIT 0")
            try:
                db.execute("INSERT INTO t " + rows, values)
            except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
                print("refused:", error)
            return {row[0] for row in db.execute("FROM t")}

        assert stored("VALUES " + ", ".join([f"('{HEX}')"] * 32)) == {BYTES}
        got = {"33 rows": stored("VALUES " + ", ".join([f"('{HEX}')"] * 33)), "SELECT": stored("SELECT %s", [HEX]), "CAST": stored(f"VALUES (CAST('{HEX}' AS bytea))")}
verdict(all(seen <= {BYTES} for seen in got.values()), f"{BYTES} was stored as {got}")
