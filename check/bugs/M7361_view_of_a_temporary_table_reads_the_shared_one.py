"""A view gives the rows of its query, or is refused.

A session's temporary table has the name of a shared one. A view of that name gives the shared table's rows, though its query gives the temporary one's.
DuckDB and Postgres give the temporary table's. The control is a temporary view.
"""
from client_sessions import *

with serving("a/1"), psycopg.connect(autocommit=True) as db:
    db.execute("CREATE TABLE parcels AS SELECT 1 AS id")
    db.execute("CREATE TEMP TABLE parcels AS SELECT 99 AS id")
    db.execute("CREATE TEMP VIEW control AS FROM parcels")
    assert db.execute("FROM parcels").fetchall() == db.execute("FROM control").fetchall() == [(99,)]
    try:
        db.execute("CREATE VIEW mine AS FROM parcels")
        seen = db.execute("FROM mine").fetchall()
    except psycopg.Error as error:
        print("refused:", error)
        seen = None
verdict(seen in ([(99,)], None), f"the query gives 99, and its view gives {seen}")
