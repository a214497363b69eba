"""A write acts on the table that its name means, inside a transaction as outside.

The search path is `public, mart`. So `parcels` is the loaded table, which SQL cannot change, and not the SQL table mart.parcels.
A transaction that empties and fills `parcels` succeeds all the same, and replaces the rows of mart.parcels. The control sends the statements with autocommit.
"""
from client_sessions import *

WRITES = "DELETE FROM parcels", "INSERT INTO parcels VALUES (9)"


def left_after(*statements):
    with psycopg.connect(autocommit=True) as db:
        db.execute("SET search_path = public, mart")
        assert db.execute("FROM parcels").fetchall() == [(7,)]
        for sql in statements:
            with contextlib.suppress(psycopg.Error):
                db.execute(sql)
    return [k for k, in run("FROM mart.parcels ORDER BY k")]


with serving("a/1") as c:
    c.load("a", "parcels", [7])
    run("CREATE SCHEMA mart", "CREATE TABLE mart.parcels AS SELECT range AS k FROM range(3)")
    assert left_after(*WRITES) == [0, 1, 2]
    left = left_after("BEGIN", *WRITES, "COMMIT")
verdict(left == [0, 1, 2], f"no statement named mart.parcels, and in place of 0, 1 and 2 it has {left}")
