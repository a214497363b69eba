"""With a request id a write happens once, and one that fails changes nothing (promises 19f and 19g).

An INSERT finishes, its source table is built again with the same rows, and a scheduler repeats the INSERT under its id.
The repeat must succeed, or else not just advise a new id, which adds the rows twice. The control leaves the source alone.
"""
from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    source = "CREATE OR REPLACE TABLE staged AS SELECT 7 AS k"
    c.must("sql", source)
    c.must("sql", "CREATE TABLE daily AS FROM staged LIMIT 0")

    def insert(request):
        return c.run("sql", "--request-id", request, "INSERT INTO daily FROM staged", limit=120)

    def rows():
        return c.must("sql", "--format", "csv", "FROM daily").split()[1:]

    assert insert("night")[0] == insert("night")[0] == 0 and rows() == ["7"]
    c.must("sql", source)
    code, _, error = insert("night")
    assert code is not None
    if code and "use a new request id" in error and "daily" not in error:
        assert insert("night-again")[0] == 0
    verdict(rows() == ["7"], f"the repeat exits with {code}: {error}; after its advice the table has {rows()}")
