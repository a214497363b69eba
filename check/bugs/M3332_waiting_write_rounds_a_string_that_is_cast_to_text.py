"""A string with a fraction is compared exactly or refused (docs/clients.md), also in a write that waits for its table's first load.

The parameter is cast to VARCHAR, as SQLAlchemy writes a string. The control sends the statement after the load.
"""
import json
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from plain import plain
from trial import duck, eventually, verdict


def write(warnings):
    with psycopg.connect(autocommit=True) as db:
        db.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        try:
            db.execute("CREATE OR REPLACE TABLE counted AS SELECT count(*) AS n FROM t WHERE price = %s::VARCHAR", ["0.251"])
            return db.execute("FROM counted").fetchone()[0]
        except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
            print("refused:", error)


with ThreadPoolExecutor() as pool, plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("declare", "t", "--sites", "a", "--seal-by", "batch")
    early = pool.submit(write, warnings := [])
    eventually(lambda: early.done() or warnings, "the write waited, or was refused")
    (folder := c.root / "t" / "batch=1").mkdir(parents=True)
    duck(f"COPY (SELECT 0.25::DECIMAL(10, 2) AS price) TO '{folder}/rows.parquet'")
    c.must("load", "t", folder.parent)
    c.must("seal", "t", "batch=1", site="a")
    seen = early.result()
    assert write([]) in (0, None)
verdict(seen in (0, None), f"no price is 0.251, and the write counted {seen}")
