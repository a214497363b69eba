"""A DELETE in a transaction acts on the table that its name meant when it was sent, or fails.

A session has a temporary table with the name of a shared one. It empties the temporary table, discards it, and commits.
The DELETE is kept as text and its name is looked up again at COMMIT, so the shared table is emptied. Postgres leaves it alone.
The control leaves the DISCARD out.
"""
from client_sessions import *


def play(table, *before_commit):
    run(f"CREATE TABLE {table} AS SELECT range AS id FROM range(3)")
    with contextlib.suppress(psycopg.Error), psycopg.connect(autocommit=True) as db:
        for sql in f"CREATE TEMP TABLE {table} AS SELECT 7 AS id", "BEGIN", f"DELETE FROM {table}", *before_commit, "COMMIT":
            db.execute(sql)
    return run(f"SELECT count(*) FROM public.{table}")[0][0]


with serving():
    assert play("control") == 3
    left = play("parcels", "DISCARD TEMP")
verdict(left == 3, f"the session deleted only from its temporary table, and the shared table has {left} of its 3 rows")
