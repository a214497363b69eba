"""If --allow-partial left a site out, everything that is computed from the output is marked (promises 6b and 39d).

A day is written without site b. Queries of that very day, whose answers lack b's rows, must say that they are partial.
The control is a query of the whole day.
"""
from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    c.load("a", "scans", [1], "day=2027-01-01")
    c.load("b", "scans", [2], "day=2027-01-01")
    c.load("a", "scans", [1, 1], "day=2027-01-02")
    day = "day = '2027-01-02'"

    def is_marked(write, condition):
        c.must("sql", "CREATE OR REPLACE TABLE daily PARTITIONED BY (day) AS SELECT 2 AS k, DATE '2027-01-02' AS day")
        code, _, error = c.run("sql", "--allow-partial", write, limit=120)
        assert code == 0 and "partial" in error, (code, error)
        code, _, error = c.sql(f"SELECT count(*) FROM daily WHERE {day} AND {condition}", limit=120)
        assert code == 0, error
        return "partial" in error

    overwrite = f"INSERT OVERWRITE daily PARTITION ({day}) SELECT k FROM scans WHERE {day}"
    assert is_marked(overwrite, "true")
    seen = {
        "a filter for the missing site's key": is_marked(overwrite, "k = 2"),
        "an overwrite that found no rows": is_marked(overwrite + " AND k = 2", "true"),
        "a delete that emptied the day": is_marked(f"DELETE FROM daily WHERE k NOT IN (SELECT k FROM scans WHERE {day})", "true"),
    }
    verdict(all(seen.values()), f"whether the answer is marked: {seen}")
