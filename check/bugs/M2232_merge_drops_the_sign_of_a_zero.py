"""A table ends up as DuckDB's would (promise 19i).

A MERGE keeps a column's value where the source has none, and that value is -0.0. The control leaves the column out of its SET.
"""
from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    def after(assignments):
        c.must("sql", "CREATE OR REPLACE TABLE t AS SELECT 1 AS id, 0 AS n, '-0.0'::DOUBLE AS x")
        c.must("sql", f"MERGE INTO t USING (SELECT 1 AS id, NULL::DOUBLE AS x) s ON s.id = t.id WHEN MATCHED THEN UPDATE SET {assignments}")
        return c.must("sql", "--format", "csv", "SELECT x::VARCHAR AS x FROM t").split()[1]

    assert after("n = 1") == "-0.0"
    seen = [after("n = 1, x = coalesce(s.x, t.x)"), after("n = 1, x = t.x")]
    verdict(seen == ["-0.0"] * 2, f"-0.0 has become {seen}")
