"""braid-spark gives Spark's rows, or refuses a query by name (docs/from-spark.md).

In Spark & binds tighter than ^, and ^ tighter than |. The translation takes them from left to right. The control has brackets.
"""
from client_sessions import compare_with_spark

TABLES = [
    "CREATE TABLE scans AS FROM (VALUES (1, 4), (2, 1), (3, 5), (4, 2)) AS t(id, flags)",
]
CONTROL = {
    "SELECT id, (flags & 4) | (flags & 1) FROM scans": ["1|4", "2|1", "3|5", "4|0"],
}
CASES = {
    "SELECT id, flags & 4 | flags & 1 FROM scans": ["1|4", "2|1", "3|5", "4|0"],
    "SELECT id, flags | 2 ^ 3 FROM scans": ["1|5", "2|1", "3|5", "4|3"],
}

compare_with_spark(TABLES, CONTROL, CASES)
