"""A condition does not fail on rows that a join below it has dropped, whichever way it casts. DuckDB answers each of these."""
from trial import *

U = """SELECT range AS k, if(range % 2 = 0, range::VARCHAR, 'x') AS val, if(range % 2 = 0, '2024-01-03', 'no') AS day,
    if(range % 2 = 0, 1.5, 1e12)::DOUBLE AS big, [val] AS vals FROM range(8)"""
W = "SELECT range * 2 AS k FROM range(4)"

with cluster("a", disk="1g") as t:
    t.table("u", U)
    t.table("w", W)
    views, failed = "".join(f"CREATE VIEW {name} AS FROM '{t.root}/files/a/{name}/0.parquet';" for name in "uw"), []
    for condition in ("val::INT > 3", "day = DATE '2024-01-03'", "val = k", "big::DECIMAL(5, 1) > 1", "vals::INT[] = [4]"):
        query = f"WITH n AS (SELECT u.* FROM u JOIN w USING (k)) SELECT count(*) FROM n WHERE {condition}"
        failed += [condition] * (t.rows(query) != [str(duck(views + query)[0][0])])
    verdict(not failed, f"these fail where DuckDB answers: {failed}")
