"""psycopg2 works, with its values (docs/analysts.md; promise 39a).

It writes an empty list as '{}', so `k = ANY(%s)` must count no rows and `k <> ALL(%s)` all of them, as in Postgres. The control has a list of one.
"""
import json
import os

import psycopg2
from plain import plain
from trial import verdict

with plain("a/1") as c:
    c.load("a", "t", ["HAM", "LOS", "OSA"])
    os.environ.update(json.loads(c.must("env", "--json")))

    def counts(routes):
        try:
            with psycopg2.connect("").cursor() as cursor:
                cursor.execute("SELECT count(*) FILTER (WHERE k = ANY(%s)), count(*) FILTER (WHERE k <> ALL(%s)) FROM t", [routes, routes])
                return cursor.fetchone()
        except psycopg2.DatabaseError as error:
            return str(error).strip()

    assert counts(["HAM"]) == (1, 2)
    got = counts([])
verdict(got == (0, 3), f"an empty list gave {got}")
