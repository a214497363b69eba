import asyncio, io
import asyncpg
from expect import *


async def main():
    async with asyncpg.create_pool(min_size=1, max_size=1, server_settings={"timezone": "Asia/Tokyo"}) as pool:
        same(await pool.fetchval("select 1"), 1)  # and the pool then cleans the connection
        async with pool.acquire() as conn:
            first, nulls = await conn.fetch(ALL_ROWS)
            same((tuple(first), set(nulls)), (EVERY_TYPE[:-1] + ('{"a":"b"}',), {None}))

            # asyncpg sends each value in the type that the server infers, and looks arrays up in the catalog.
            equal = " AND ".join(f"{name} = ${i}" for i, name in enumerate(COLUMNS[:-2], 1))
            same(await conn.fetchval(f"SELECT instant::DATE FROM every_type WHERE {equal}", *EVERY_TYPE[:-2]), dt.date(2027, 1, 5))
            statement = await conn.prepare("SELECT kg FROM crates WHERE day = ANY($1) AND port = ANY($2::TEXT[]) ORDER BY kg LIMIT $3")
            same([p.name for p in statement.get_parameters()], ["date[]", "text[]", "int8"])
            same([r["kg"] for r in await statement.fetch([dt.date(2027, 1, 5)], ["kiel", "riga", None], 1)], [2])

            async with conn.transaction():
                same([r["n"] async for r in conn.cursor("SELECT n FROM many WHERE n < $1 ORDER BY n", 250, prefetch=100)], list(range(250)))
            out = io.BytesIO()
            await conn.copy_from_query(ROLLUP, output=out, format="csv", header=True)
            same(out.getvalue(), b"port,kg\nkiel,3\nriga,4\n")
            with raises(asyncpg.UndefinedTableError):
                await conn.fetch("FROM nowhere")
    print("ok")


asyncio.run(main())
