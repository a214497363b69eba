"""A job gives DuckDB's answer over all of its input, whether or not it had to wait (docs/guarantees.md). Here a late load widens the column.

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
    ("DATE '2027-01-01'", "TIMESTAMP '2027-01-04 12:00:00'", "k = ANY(%s)", ["2027-01-04 12:00:00"], 1),
    ("1::REAL", "0.1::DOUBLE", "k = ANY(%s)", ["0.1"], 1),
    ("TIMESTAMP '2027-01-01'", "TIMESTAMP_NS '2027-01-04 12:00:00.0000001'", "k >= %s", "2027-01-04 12:00:00.0000002+00", 0),
]


def ask(query, value, warnings, cursor):
    with psycopg.connect(autocommit=True) as db:
        db.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        try:
            if cursor:
                db.execute(f"DECLARE c CURSOR WITH HOLD FOR {query}", [value])
                return db.execute("FETCH c").fetchone()[0]
            return db.execute(query, [value]).fetchone()[0]
        except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
            print("refused:", error)


def load(table, name, value):
    (folder := c.root / table / name / "batch=1").mkdir(parents=True)
    duck(f"COPY (SELECT {value} AS k) TO '{folder}/{name}.parquet'")
    c.must("load", table, folder.parent, "--append", site="a")


def play(table, first, late, condition, value, right, cursor=False):
    """Gives the count of the query that waited, and the right one."""
    query, warnings = f"SELECT count(*) FROM {table} WHERE {condition}", []
    c.must("declare", table, "--sites", "a", "--seal-by", "batch")
    if first:
        load(table, "first", first)
    early = pool.submit(ask, query, value, warnings, cursor)
    eventually(lambda: early.done() or warnings, "the query waited, or was refused")
    load(table, "late", late)
    c.must("seal", table, "batch=1", site="a")
    got = early.result()
    assert ask(query, value, [], cursor) == right
    return got, right


with ThreadPoolExecutor() as pool, plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    counts = [play(f"t{n}", *case) for n, case in enumerate(CASES)]
    counts.append(play("fetched", *CASES[0], cursor=True))
verdict(all(got in (right, None) for got, right in counts), f"each query's count, and the right one: {counts}")
