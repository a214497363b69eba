"""A parameter that is compared with columns of two types gets a type, as in Postgres.

The control casts it wherever it is used.
"""
import asyncio
import datetime
import json
import os

import asyncpg
from plain import plain
from trial import duck, verdict

DAY = datetime.date(2027, 1, 3)
CONTROL = "d >= $1::date AND ts >= $1::date", DAY
CASES = [("d >= $1 AND ts >= $1", DAY), ("k >= $1 AND n >= $1", 2), ("$1::int IS NULL OR k >= $1", 2)]


async def count(condition, *values):
    db = await asyncpg.connect()
    try:
        return await db.fetchval(f"SELECT count(*) FROM t WHERE {condition}", *values)
    except (asyncpg.SyntaxOrAccessError, asyncpg.DataError) as error:
        return str(error).splitlines()[0]
    finally:
        await db.close()


with plain("a/1") as c:
    duck(f"COPY (SELECT range AS k, k::INT AS n, DATE '2027-01-01' + n AS d, d::TIMESTAMP AS ts FROM range(10)) TO '{c.root}/t.parquet'")
    c.must("load", "t", c.root / "t.parquet")
    os.environ.update(json.loads(c.must("env", "--json")))
    assert asyncio.run(count(*CONTROL)) == 8
    counts = [asyncio.run(count(*case)) for case in CASES]
verdict(counts == [8] * len(CASES), f"each count should be 8: {counts}")
