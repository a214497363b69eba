"""Braid keeps the values that a Postgres client sends as strings exact, or refuses the query (docs/clients.md).

An array literal must not match other rows than it names. The control has a whole number, and a time on a 24-hour clock.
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

        db.execute("CREATE TABLE t AS FROM (VALUES (2, TIMESTAMP '2027-01-04 10:00'), (7, TIMESTAMP '2027-01-04 22:00')) v(k, seen)")
        assert value("SELECT count(*) FROM t WHERE k = ANY('{2}'::int[])") == 1
        assert value("""SELECT k FROM t WHERE seen = ANY('{"2027-01-04 22:00:00"}'::timestamp[])""") == 7
        got = {query: (value(query), want) for query, want in {
            "SELECT count(*) FROM t WHERE k = ANY('{1.5}'::int[])": None,
            """SELECT k FROM t WHERE seen = ANY('{"2027-01-04 10:00:00 PM"}'::timestamp[])""": 7,
        }.items()}
verdict(all(seen in (None, want) for seen, want in got.values()), f"what came, and what Postgres gives: {got}")
