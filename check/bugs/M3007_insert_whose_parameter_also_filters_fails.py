"""An INSERT stores its parameter and also filters by it, as an incremental job does with its watermark. The two columns are integers of different widths.

In the control they have the same width.
"""
import asyncio
import json
import os

import asyncpg
from plain import plain
from trial import verdict


async def insert(column):
    db = await asyncpg.connect()
    try:
        return await db.execute(f"INSERT INTO runs ({column}) SELECT $1 FROM events WHERE id >= $1", 2)
    except (asyncpg.SyntaxOrAccessError, asyncpg.DataError) as error:
        return str(error)[:120]

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("sql", "CREATE TABLE events AS SELECT i::INTEGER AS id FROM range(5) r(i)")
    c.must("sql", "CREATE TABLE runs AS SELECT 0::INTEGER AS narrow, 0::BIGINT AS wide")
    assert asyncio.run(insert("narrow")) == "INSERT 0 3"
    got = asyncio.run(insert("wide"))
verdict(got == "INSERT 0 3", got)
