"""A parameter that is compared with `extract` can also be a function's integer argument, as in earlier releases.

The control has `year(d)` in place of `extract`.
"""
import asyncio
import json
import os

import asyncpg
from plain import plain
from trial import duck, verdict

CONTROL = "year(d) = $1 AND d >= make_date($1, 1, 3)", 2027
CASES = [
    ("extract(year FROM d) = $1 AND d >= make_date($1, 1, 3)", 2027),
    ("date_part('year', d) = $1 AND date_part('month', d) = $2 AND d >= make_date($1, $2, 3)", 2027, 1),
    ("extract(day FROM d) > $1 AND d >= DATE '2027-01-01' + to_days($1)", 2),
]


async def count(condition, *values):
    db = await asyncpg.connect()
    try:
        return await db.fetchval(f"SELECT count(*) FROM t WHERE {condition}", *values)
    except asyncpg.SyntaxOrAccessError as error:
        return str(error).splitlines()[0]
    finally:
        await db.close()


with plain("a/1") as c:
    duck(f"COPY (SELECT DATE '2027-01-01' + range::INT AS d FROM range(10)) TO '{c.root}/t.parquet'")
    c.must("load", "t", c.root / "t.parquet")
    os.environ.update(json.loads(c.must("env", "--json")))
    assert asyncio.run(count(*CONTROL)) == 8
    counts = [asyncio.run(count(*case)) for case in CASES]
verdict(counts == [8] * len(CASES), f"each count should be 8: {counts}")
