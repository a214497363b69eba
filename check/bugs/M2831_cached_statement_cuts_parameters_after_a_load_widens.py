"""A prepared statement is prepared again if its columns change, and a driver's numbers stay exact (docs/clients.md).

The control asks the same on a new connection.
"""
import asyncio
import json
import os

import asyncpg
from plain import plain
from trial import verdict

QUERY = "SELECT count(*) FROM t WHERE k >= $1"


async def main():
    c.load("a", "t", [1, 2, 3])
    old = await asyncpg.connect(max_cached_statement_lifetime=0)  # so that it stays cached however slow the load is
    assert await old.fetchval(QUERY, 2) == 2
    c.load("a", "t", [2.25])
    new = await asyncpg.connect()
    assert await new.fetchval(QUERY, 2.5) == 1
    count = await old.fetchval(QUERY, 2.5)
    await asyncio.gather(old.close(), new.close())
    return count


with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    got = asyncio.run(main())
verdict(got == 1, f"of 1, 2, 2.25 and 3, {got} are at least 2.5")
