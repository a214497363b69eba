"""A query on a night's pending output waits for it, if its values have their types. The refusal of an untyped one names that remedy.

The control writes its number without quotes.
"""
import json
import os
from concurrent.futures import ThreadPoolExecutor
from decimal import Decimal

import psycopg
from plain import plain
from trial import eventually, verdict

CONTROL = "price >= 0.251", None
CASES = [("price >= %s", [Decimal("0.251")]), ("price >= '0.251'::numeric(10, 3)", None), ("price::text = '0.26'::text", None)]


def ask(condition, values):
    with psycopg.connect(autocommit=True) as db:
        try:
            return db.execute(f"SELECT count(*) FROM report WHERE {condition}", values).fetchone()[0]
        except psycopg.NotSupportedError as error:
            return str(error)


def send_early(case):
    listed = len(c.must("jobs").splitlines())
    early = pool.submit(ask, *case)
    eventually(lambda: early.done() or len(c.must("jobs").splitlines()) > listed, "the query was a job, or was refused")
    return early


with ThreadPoolExecutor(8) as pool, plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("declare", "t", "--sites", "a", "--seal-by", "batch")
    c.load("a", "t", [25, 26], "batch=1")
    (night := c.root / "night").mkdir()
    (night / "make.sql").write_text("CREATE TABLE prices AS SELECT (k / 100)::DECIMAL(10, 2) AS price FROM t")
    (night / "report.sql").write_text("FROM prices")
    submitted = pool.submit(c.must, "submit", night, limit=400)
    eventually(lambda: "report" in c.must("jobs"), "the folder was submitted")
    control, *sent = map(send_early, [CONTROL, *CASES])
    c.must("seal", "t", "batch=1", site="a")
    submitted.result()
    assert control.result() == 1
    counts = [early.result() for early in sent]
    assert all(ask(*case) == 1 for case in CASES)
verdict(counts == [1] * len(CASES), f"each count should be 1: {counts}")
