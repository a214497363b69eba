"""asyncpg's prepared statements work (docs/clients.md).

The control casts each parameter.
"""
import asyncio
import json
import os
from datetime import timedelta

import asyncpg
from plain import plain
from trial import verdict

CASES = [("SELECT seen + $1 FROM t", "interval", timedelta(hours=3)), ("INSERT INTO t (k) SELECT $1", "int", 2)]


async def main():
    db, errors = await asyncpg.connect(), {}
    await db.execute("CREATE TABLE t AS SELECT 1 AS k, 2.25 AS price, TIMESTAMP '2027-01-04 10:00' AS seen")
    for query, kind, value in CASES:
        await db.fetch(query.replace("$1", "$1::" + kind), value)
        try:
            await db.fetch(query, value)
        except (asyncpg.DataError, asyncpg.SyntaxOrAccessError) as error:
            errors[query] = str(error)[:110]
    await db.close()
    return errors


with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    failed = asyncio.run(main())
verdict(not failed, failed)
