"""A filter that compares a date with a timestamp does not fail on a row that a join below it has dropped."""
from trial import *

U = """SELECT range AS k, if(range % 2 = 0, DATE '2024-01-03', DATE '999999-12-31') AS day, TIMESTAMP '2024-01-01' + to_hours(range) AS seen FROM range(8)"""

with cluster("a", disk="1g") as t:
    t.table("u", U)
    t.table("w", "SELECT range * 2 AS k FROM range(4)")
    rows = t.rows("WITH n AS (SELECT u.* FROM u JOIN w USING (k)) SELECT count(*) FROM n WHERE day > seen")
    verdict(rows == ["4"], f"the count is {rows}")
