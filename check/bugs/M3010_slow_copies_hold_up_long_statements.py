"""Eight clients pause while they read a COPY of a long query. Their user's other statements must still run, or fail (docs/security.md).

The control has one paused client. The statement counts as held up if a hundred later jobs overtake it, and it answers once those clients have gone.
"""
import json
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from plain import plain
from trial import verdict


def paused_copy():
    db = psycopg.connect(autocommit=True)
    begun = db.pgconn.exec_(f"COPY (SELECT * /* {'x' * 262000} */ FROM big) TO STDOUT".encode())
    assert begun.status == psycopg.pq.ExecStatus.COPY_OUT, begun.error_message
    return db


def is_held_up(copies):
    with psycopg.connect(autocommit=True) as db, psycopg.connect(autocommit=True) as other, ThreadPoolExecutor() as pool:
        paused = [paused_copy() for _ in range(copies)]
        answer = pool.submit(db.execute, f"SELECT /* {'x' * 9000} */ 1")
        for n in range(100):
            if not answer.done():
                other.execute(f"SELECT sum(i) + {n} FROM big")
        held_up = not answer.done()
        for each in paused:
            each.close()
        assert answer.result().fetchall() == [(1,)]
        return held_up


with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("submit", "--wait", "--name", "big", "SELECT i, repeat('x', 1000) AS note FROM range(100000) r(i)")
    assert not is_held_up(1)
    got = is_held_up(8)
verdict(not got, f"a statement of 9 kB waited for other connections' readers: {got}")
