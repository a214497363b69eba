"""A job gives DuckDB's answer over all of its input, whether or not it had to wait (docs/guarantees.md).

The parameter is untyped text with an offset, as from JDBC's setTimestamp. The control sends the query again after the late load.
"""
import json
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from plain import plain
from trial import eventually, verdict

warnings = []


def ask():
    with psycopg.connect(autocommit=True) as db:
        db.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        try:
            return db.execute("SELECT count(*) FROM t WHERE k >= %s", ["2027-01-04 12:00:00+00"]).fetchone()[0]
        except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
            print("refused:", error)


with ThreadPoolExecutor() as pool, plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("declare", "t", "--sites", "a", "--seal-by", "batch")
    c.load("a", "t", ["2027-01-04"], "batch=1")
    early = pool.submit(ask)
    eventually(lambda: early.done() or "has not sealed" in "".join(warnings), "the query waited, or was refused")
    c.load("a", "t", ["2027-01-04 09:00:00", "2027-01-04 15:00:00"], "batch=1", "--append")
    c.must("seal", "t", "batch=1", site="a")
    got = early.result()
    assert ask() == 1
verdict(got in (1, None), f"one time is after noon, and the query counted {got}")
