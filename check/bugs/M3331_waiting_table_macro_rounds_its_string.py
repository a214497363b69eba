"""`k >= '0.251'` is compared exactly or refused (docs/clients.md), also if the query waits and names its table only through a macro.

The column has only NULLs, as text, until the late load. The control has a view in place of the macro.
"""
import json
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from plain import plain
from trial import duck, eventually, verdict

CONTROL = "CREATE VIEW dear_{0} AS SELECT count(*) FROM {0} WHERE k >= '0.251'", "FROM dear_{0}"
CASES = [
    ("CREATE MACRO dear_{0}(x) AS TABLE SELECT count(*) FROM {0} WHERE k >= x", "FROM dear_{0}('0.251')"),
    ("CREATE MACRO dear_{0}() AS TABLE SELECT count(*) FROM {0} WHERE k >= '0.251'", "FROM dear_{0}()"),
    ("CREATE MACRO dear_{0}() AS (SELECT count(*) FROM {0} WHERE k >= '0.251')", "SELECT dear_{0}()"),
]


def ask(query, warnings):
    with psycopg.connect(autocommit=True) as db:
        db.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        try:
            return db.execute(query).fetchone()[0]
        except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
            print("refused:", error)


def load(table, name, value):
    (folder := c.root / table / name / "batch=1").mkdir(parents=True)
    duck(f"COPY (SELECT {value} AS k) TO '{folder}/{name}.parquet'")
    c.must("load", table, folder.parent, "--append", site="a")


def play(table, definition, query):
    c.must("declare", table, "--sites", "a", "--seal-by", "batch")
    load(table, "first", "NULL::VARCHAR")
    with psycopg.connect(autocommit=True) as db:
        db.execute(definition.format(table))
    early = pool.submit(ask, query.format(table), warnings := [])
    eventually(lambda: early.done() or warnings, "the query waited, or was refused")
    load(table, "late", "0.25::DECIMAL(10, 2)")
    c.must("seal", table, "batch=1", site="a")
    return early.result()


with ThreadPoolExecutor() as pool, plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    assert play("control", *CONTROL) in (0, None)
    counts = [play(f"t{n}", *case) for n, case in enumerate(CASES)]
verdict(set(counts) <= {0, None}, f"no row has 0.251 or more, and the queries counted {counts}")
