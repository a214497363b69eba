"""psycopg's arrays and psycopg2's values work (docs/clients.md).

The controls are the same statements with other lists.
"""
import json
import os

import psycopg
import psycopg2
from plain import plain
from trial import verdict

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("sql", "CREATE TABLE t AS SELECT 'HAM' AS code, 0.5::DOUBLE AS x, ['a'] AS tags")
    old = psycopg2.connect("")
    old.autocommit = True
    with psycopg.connect(autocommit=True, cursor_factory=psycopg.ClientCursor) as new:
        def count(db, query, values):
            cursor = db.cursor()
            try:
                cursor.execute(query, [values])
            except (psycopg.DataError, psycopg.ProgrammingError, psycopg2.DataError, psycopg2.ProgrammingError) as error:
                return str(error).splitlines()[0]
            return cursor.rowcount

        assert count(new, "FROM t WHERE code = ANY(%s)", ["HAM"]) == 1
        assert count(old, "INSERT INTO t (tags) VALUES (%s)", ["b"]) == 1
        got = [count(new, "FROM t WHERE code = ANY(%s)", ["HAM", "7"]), count(new, "FROM t WHERE x = ANY(%s)", [0.5]), count(old, "INSERT INTO t (tags) VALUES (%s)", [])]
    old.close()
verdict(got == [1, 1, 1], got)
