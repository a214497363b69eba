"""A recursive WITH that has no end of its own is ended by an EXISTS, or by a LIMIT above a join that has it on the right, as in DuckDB. A refusal would do too.

The control has its bound inside the recursion.
"""
from trial import *

NUMBERS = "WITH RECURSIVE numbers(n) AS (SELECT 1::BIGINT UNION ALL SELECT n + 1 FROM numbers{}) "
QUERIES = ["SELECT count(*) FROM t WHERE EXISTS (FROM numbers WHERE n = 5)", "SELECT n FROM t JOIN numbers ON id = n LIMIT 1"]
TABLE = "SELECT range AS id FROM range(10)"

with cluster("ab", disk="1g") as t:
    t.table("t", TABLE, sites="b")
    hung = []
    for query in QUERIES:
        assert len(t.rows(NUMBERS.format(" WHERE n < 100") + query)) == len(duck(f"CREATE TABLE t AS {TABLE};" + NUMBERS.format("") + query)) == 1
        code, out, error = t.at("a", "sql", "--format", "csv", "--max-time", "15s", NUMBERS.format("") + query)
        if code != 3 and len(out.splitlines()) != 2:
            hung.append(f"\n{query}: {error[:150]}")
    verdict(not hung, "DuckDB answers at once, and braid did not within 15 s:" + "".join(hung))
