"""braid-spark gives Spark's rows, or refuses a query by name (docs/from-spark.md).

GROUP BY a, b GROUPING SETS (...) is Hive's form, in which Spark groups by the sets alone. The translation adds a and b to each set.

So it has no subtotals, and every row comes once for each set. The control leaves the list of columns out, which means the same in Spark.
"""
from client_sessions import compare_with_spark

TABLES = [
    "CREATE TABLE sales AS FROM (VALUES ('hamburg', 'air', 1), ('hamburg', 'sea', 2), ('lagos', 'air', 4)) AS t(depot, mode, kg)",
]
CONTROL = {
    "SELECT depot, mode, sum(kg) FROM sales GROUP BY GROUPING SETS ((depot), (mode), ())": ["NULL|NULL|7", "NULL|air|5", "NULL|sea|2", "hamburg|NULL|3", "lagos|NULL|4"],
}
CASES = {
    "SELECT depot, mode, sum(kg) FROM sales GROUP BY depot, mode GROUPING SETS ((depot), (mode), ())": ["NULL|NULL|7", "NULL|air|5", "NULL|sea|2", "hamburg|NULL|3", "lagos|NULL|4"],
}

compare_with_spark(TABLES, CONTROL, CASES)
