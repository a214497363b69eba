"""Braid keeps a driver's numbers exact, or refuses the query (docs/clients.md).

Both Postgres and DuckDB count one row here. The control gives the parameter a type.
"""
import asyncio
import json
import os

import asyncpg
from plain import plain
from trial import verdict

QUERY = "SELECT count(*) FROM t WHERE extract(hour FROM seen) >= $1"


async def main():
    db = await asyncpg.connect()
    await db.execute("CREATE TABLE t AS FROM (VALUES (TIMESTAMP '2027-01-04 10:00'), (TIMESTAMP '2027-01-04 11:00')) v(seen)")
    assert await db.fetchval(QUERY + "::DOUBLE", 10.5) == 1
    try:
        return await db.fetchval(QUERY, 10.5)
    except (asyncpg.DataError, asyncpg.FeatureNotSupportedError):
        return None
    finally:
        await db.close()


with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    got = asyncio.run(main())
verdict(got in (1, None), f"of the hours 10 and 11, {got} are at least 10.5")
