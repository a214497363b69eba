"""psycopg's ClientCursor writes a list of strings as '{10,20}'. <> ALL of it, which braid advises in place of NOT IN, must work on a column of text.

The control uses NOT ... = ANY.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.load("a", "t", ["x", "10", "20"])
    with psycopg.connect(autocommit=True, cursor_factory=psycopg.ClientCursor) as db:
        def others(condition):
            try:
                return db.execute(f"SELECT k FROM t WHERE {condition}", [["10", "20"]]).fetchall()
            except psycopg.ProgrammingError as error:
                return str(error)[:120]

        assert others("NOT k = ANY(%s)") == [("x",)]
        got = others("k <> ALL(%s)")
verdict(got == [("x",)], got)
