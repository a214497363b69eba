"""A parameter for a REAL column has 32 bits, whatever casts the statement has elsewhere, as in both DuckDB and Postgres.

The statement also has a cast that SQLAlchemy writes by itself. The control spells that one with DOUBLE PRECISION.
"""
import asyncio
import json
import os

import asyncpg
from plain import plain
from trial import duck, verdict

# Each is true of one row, the one with f = 0.1.
CASES = [
    ("f = $1 AND kg / CAST(n AS {}) > 0", 0.1),
    ("f <= $1 AND CAST(j ->> 'a' AS {}) > 0", 0.1),
    ("f = ANY($1) AND kg / CAST(n AS {}) > 0", [0.1, 7]),
    ("f = $1::real AND kg / CAST(n AS {}) > 0", 0.1),
]


async def counts(width):
    """What each query counts, and then what a DELETE of all other rows leaves."""
    db = await asyncpg.connect()
    try:
        seen = [await db.fetchval(f"SELECT count(*) FROM t WHERE {condition.format(width)}", value) for condition, value in CASES]
        await db.execute("CREATE OR REPLACE TABLE kept AS FROM t")
        await db.execute(f"DELETE FROM kept WHERE f > $1 AND kg / CAST(n AS {width}) > 0", 0.1)
        return [*seen, await db.fetchval("SELECT count(*) FROM kept")]
    finally:
        await db.close()


with plain("a/1") as c:
    duck(f"""COPY (SELECT (range / 10)::REAL AS f, 5 AS kg, 2 AS n, '{{"a": 1}}'::JSON AS j FROM range(1, 5)) TO '{c.root}/t.parquet'""")
    c.must("load", "t", c.root / "t.parquet")
    os.environ.update(json.loads(c.must("env", "--json")))
    control, seen = asyncio.run(counts("DOUBLE PRECISION")), asyncio.run(counts("FLOAT"))
    assert set(control) == {1}, control
verdict(seen == control, f"each count should be 1: {seen}")
