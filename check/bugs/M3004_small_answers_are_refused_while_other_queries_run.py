"""A user has 300 idle connections, of the 512 that are allowed, and lists the catalog on 60 of them at once. Every client reads its answer.

A statement that finds no room must wait for the others (docs/security.md). The control sends the same queries one after another.
"""
import json
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from plain import plain
from trial import verdict


def is_refused(db):
    try:
        db.execute("SELECT * FROM pg_type").fetchall()
    except psycopg.errors.ProgramLimitExceeded:
        return True
    return False


with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    connections = [psycopg.connect(autocommit=True) for _ in range(300)]
    assert not any(map(is_refused, connections[:60]))
    with ThreadPoolExecutor(60) as pool:
        refused = sum(sum(pool.map(is_refused, connections[:60])) for _ in range(5))
verdict(refused == 0, f"{refused} of 300 queries on the catalog were refused, and told to close connections")
