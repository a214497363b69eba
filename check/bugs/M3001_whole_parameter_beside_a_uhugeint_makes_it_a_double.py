"""A whole number from asyncpg stands beside a UHUGEINT. The result must stay exact.

The control has the number in the SQL.
"""
import asyncio
import json
import os

import asyncpg
from plain import plain
from trial import duck, verdict

ROWS = "SELECT (9007199254740992 + i)::UHUGEINT AS id FROM range(100) r(i)"
QUERY = "SELECT count(*) FROM accounts WHERE id % {} = 1"


async def counts():
    db = await asyncpg.connect()
    return await db.fetchval(QUERY.format(2)), await db.fetchval(QUERY.format("$1"), 2)

with plain("a/1") as c:
    os.environ.update(json.loads(c.must("env", "--json")))
    c.must("sql", f"CREATE TABLE accounts AS {ROWS}")
    control, got = asyncio.run(counts())
    assert [(control,)] == [(50,)] == duck(f"CREATE TABLE accounts AS {ROWS}; {QUERY.format(2)}"), control
verdict(got == 50, f"50 ids are odd, and the query with a parameter counted {got}")
