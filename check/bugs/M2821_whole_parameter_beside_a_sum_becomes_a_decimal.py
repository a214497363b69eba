"""A query gives DuckDB's answer, and braid keeps a driver's numbers exact or refuses the query (docs/clients.md).

The control has the same values as literals.
"""
import asyncio
import json
import os
from decimal import Decimal

import asyncpg
from plain import plain
from trial import verdict

RATE = Decimal("0.123456789012345678901234567891")


async def main():
    db = await asyncpg.connect()

    async def value(query, *values):
        try:
            return await db.fetchval(query, *values)
        except (asyncpg.DataError, asyncpg.FeatureNotSupportedError, asyncpg.SyntaxOrAccessError) as error:
            print(query, "was refused:", error)

    await db.execute(f"CREATE TABLE t AS SELECT range AS qty, {RATE}::DECIMAL(38, 30) AS rate FROM range(4)")
    assert await value("SELECT sum(qty) // 4 FROM t") == 1
    await db.execute("UPDATE t SET rate = coalesce(NULL, rate)")
    assert await value("SELECT max(rate) FROM t") == RATE
    boxes = await value("SELECT sum(qty) // $1 FROM t", 4)
    await value("UPDATE t SET rate = coalesce($1, rate)", None)
    rate = await value("SELECT max(rate) FROM t")
    await db.close()
    return boxes, rate


with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    boxes, rate = asyncio.run(main())
verdict(boxes in (1, None) and rate == RATE, f"6 // 4 is {boxes}, and {RATE} is now {rate}")
