"""A number that comes as a string is compared exactly, or refused (docs/clients.md), also if the query waits for the load that gives the column its type.

The control sends each query again after the late load.
"""
import json
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from plain import plain
from trial import duck, eventually, verdict

# The first load's value, the late one's, the condition, its parameter, and the right count.
CASES = [
    (None, "0.25::DECIMAL(10, 2)", "k >= %s", "0.251", 0),
    ("NULL::VARCHAR", "0.25::DECIMAL(10, 2)", "k >= %s", "0.251", 0),
]


def ask(query, value, warnings):
    with psycopg.connect(autocommit=True) as db:
        db.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        try:
            return db.execute(query, [value]).fetchone()[0]
        except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
            print("refused:", error)


def load(table, name, value):
    (folder := c.root / table / name / "batch=1").mkdir(parents=True)
    duck(f"COPY (SELECT {value} AS k) TO '{folder}/{name}.parquet'")
    c.must("load", table, folder.parent, "--append", site="a")


def play(table, first, late, condition, value, right):
    """Gives the count of the query that waited, and the right one."""
    query, warnings = f"SELECT count(*) FROM {table} WHERE {condition}", []
    c.must("declare", table, "--sites", "a", "--seal-by", "batch")
    if first:
        load(table, "first", first)
    early = pool.submit(ask, query, value, warnings)
    eventually(lambda: early.done() or warnings, "the query waited, or was refused")
    load(table, "late", late)
    c.must("seal", table, "batch=1", site="a")
    got = early.result()
    assert ask(query, value, []) == right
    return got, right


with ThreadPoolExecutor() as pool, plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    counts = [play(f"t{n}", *case) for n, case in enumerate(CASES)]
assert counts[0][0] in (0, None), counts
verdict(all(got in (right, None) for got, right in counts), f"each query's count, and the right one: {counts}")
