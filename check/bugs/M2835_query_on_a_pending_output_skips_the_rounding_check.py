"""A number that comes as a string is compared exactly, or refused (docs/clients.md).

The query is sent while the night that makes its input waits for a seal. The control sends it again afterwards.
"""
import json
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from plain import plain
from trial import eventually, verdict


def ask():
    with psycopg.connect(autocommit=True) as db:
        try:
            return db.execute("SELECT count(*) FROM report WHERE price >= %s", ["0.251"]).fetchone()[0]
        except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
            print("refused:", error)


with ThreadPoolExecutor() as pool, plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("declare", "t", "--sites", "a", "--seal-by", "batch")
    c.load("a", "t", [25, 26], "batch=1")
    (night := c.root / "night").mkdir()
    (night / "make.sql").write_text("CREATE TABLE prices AS SELECT (k / 100)::DECIMAL(10, 2) AS price FROM t")
    (night / "report.sql").write_text("FROM prices")
    submitted = pool.submit(c.must, "submit", night, limit=400)
    eventually(lambda: "report" in c.must("jobs"), "the folder was submitted")
    listed = len(c.must("jobs").splitlines())
    early = pool.submit(ask)
    eventually(lambda: early.done() or len(c.must("jobs").splitlines()) > listed, "the query was a job, or was refused")
    c.must("seal", "t", "batch=1", site="a")
    got = early.result()
    submitted.result()
    assert ask() == 1
verdict(got in (1, None), f"one price is at least 0.251, and the query counted {got}")
