"""A write that is sent again with its braid.resend_id, on any connection, takes effect once (docs/clients.md).

The client must not be told that it failed. In the control, the first connection has not prepared the statement.
"""
import json
import os

import psycopg
from plain import plain
from trial import verdict

INSERT = "INSERT INTO events VALUES (%s, %s)"


def send(db, resend_id, row):
    db.execute(f"SET braid.resend_id = '{resend_id}'")
    try:
        db.execute(INSERT, row)
    except psycopg.ProgrammingError as error:
        return f"{error.sqlstate}: {error}"


def resend(key, earlier):
    """Gives the resend's error, and the rows that there are once its advice has been followed."""
    with psycopg.connect(autocommit=True) as db:
        for n in range(earlier):  # psycopg prepares a statement after five runs
            assert send(db, f"earlier{n}", [0, '{"gate": 1}']) is None
        assert send(db, f"id{key}", [key, None]) is None  # as if this reply were lost
    with psycopg.connect(autocommit=True) as db:
        error = send(db, f"id{key}", [key, None])
        if error and "an id of its own" in error:
            assert send(db, f"other{key}", [key, None]) is None
        return error, db.execute(f"SELECT count(*) FROM events WHERE k = {key}").fetchone()[0]


with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("sql", "CREATE TABLE events AS SELECT 0 AS k, '' AS note")
    assert resend(1, earlier=0) == (None, 1)
    got = resend(2, earlier=7)
verdict(got == (None, 1), f"the resend's error, and the count of its rows: {got}")
