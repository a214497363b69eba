"""A job gives DuckDB's answer over all of its input, whether or not it had to wait (docs/guarantees.md).

The statement is a write, and its parameter is a list without a type. The control sends it again after the late load.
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
            db.execute("CREATE OR REPLACE TABLE counted AS SELECT count(*) AS n FROM t WHERE k = ANY(%s)", [["2027-01-04 15:00:00", "2027-01-04 09:00:00"]])
            return db.execute("FROM counted").fetchone()[0]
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
    assert ask() == 2
verdict(got in (2, None), f"two times are in the list, and the statement counted {got}")
