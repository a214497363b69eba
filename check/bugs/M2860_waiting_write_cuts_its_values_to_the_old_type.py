"""A job gives DuckDB's answer over all of its input, whether or not it had to wait (docs/guarantees.md).

The statement is a write, and its parameter has no type. The control sends it again after the late load. The last two cases may fail, since their values were written for the old type.
"""
import json
import os
from concurrent.futures import ThreadPoolExecutor

import psycopg
from plain import plain
from trial import duck, eventually, verdict

# The first load's value, the late one's, the condition, its parameter, and the right count.
CASES = [
    ("DATE '2027-01-04'", "TIMESTAMP '2027-01-05 15:00:00'", "k <> ALL(%s)", ["2027-01-04 09:00:00", "2027-01-06"], 2),
    ("DATE '2027-01-01'", "TIMESTAMP '2027-01-04 15:00:00'", "k = ANY(%s)", ["2027-01-04 15:00:00", None], 1),
    ("1::REAL", "0.1::DOUBLE", "k = ANY(%s)", ["0.1", "7"], 1),
    ("1::REAL", "0.1::REAL", "k = ANY(%s)", ["0.1", "7"], 1),
    ("DATE '2027-01-01'", "DATE '2027-01-04'", "k = ANY(%s)", ["2027-01-04 15:00:00", "2027-01-06"], 1),
    ("NULL::VARCHAR", "0.25::DECIMAL(10, 2)", "k >= %s", "0.251", 0),
    ("DATE '2027-01-01'", "TIMESTAMP '2027-01-04 15:00:00'", "k = ANY(%s)", ["2027-01-04 15:00:00"] * 1001, 1),
]


def ask(query, value, warnings):
    with psycopg.connect(autocommit=True) as db:
        db.add_notice_handler(lambda notice: warnings.append(notice.message_primary))
        try:
            db.execute(query, [value])
            return db.execute("FROM counted").fetchone()[0]
        except (psycopg.DataError, psycopg.NotSupportedError, psycopg.ProgrammingError) as error:
            print("refused:", error)


def load(table, name, value):
    (folder := c.root / table / name / "batch=1").mkdir(parents=True)
    duck(f"COPY (SELECT {value} AS k) TO '{folder}/{name}.parquet'")
    c.must("load", table, folder.parent, "--append", site="a")


def play(table, first, late, condition, value, right):
    """Gives the count of the query that waited, and the right one."""
    query, warnings = f"CREATE OR REPLACE TABLE counted AS SELECT count(*) AS n FROM {table} WHERE {condition}", []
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
assert all(got == right for got, right in counts[:-2]), counts
verdict(all(got in (right, None) for got, right in counts), f"each query's count, and the right one: {counts}")
