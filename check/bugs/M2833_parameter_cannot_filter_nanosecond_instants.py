"""The Postgres clients' prepared statements work on every column that they are shown as timestamptz (docs/clients.md).

The control is the same instant in microseconds.
"""
import asyncio
import json
import os
from datetime import UTC, datetime

import asyncpg
import pyarrow as pa
import pyarrow.parquet as pq
from plain import plain
from trial import verdict

SEEN = datetime(2027, 1, 4, 10, tzinfo=UTC)


async def main():
    db = await asyncpg.connect()
    assert await db.fetchval("SELECT count(*) FROM t WHERE us >= $1", SEEN) == 1
    try:
        return await db.fetchval("SELECT count(*) FROM t WHERE ns >= $1", SEEN)
    except (asyncpg.DataError, asyncpg.SyntaxOrAccessError) as error:
        return str(error)
    finally:
        await db.close()


with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    pq.write_table(pa.table({unit: pa.array([SEEN], pa.timestamp(unit, "UTC")) for unit in ("us", "ns")}), c.root / "t.parquet")
    c.must("load", "t", c.root / "t.parquet", site="a")
    got = asyncio.run(main())
verdict(got == 1, got)
