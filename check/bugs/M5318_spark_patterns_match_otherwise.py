"""braid-spark gives Spark's rows, or refuses a query by name (docs/from-spark.md).

A regular expression that is accepted must match as Java's does.

In Java $ also matches before a last line break, and [a[b]] is a union of classes. The control anchors with \\z.
"""
from client_sessions import compare_with_spark

TABLES = [
    "CREATE TABLE lines AS FROM (VALUES (1, 'status=ok'), (2, concat('status=ok', chr(10))), (3, 'b')) AS t(id, line)",
]
CONTROL = {
    "SELECT id FROM lines WHERE line RLIKE 'ok\\\\z'": ["1"],
}
CASES = {
    "SELECT id FROM lines WHERE line RLIKE 'ok$'": ["1", "2"],
    "SELECT id FROM lines WHERE line RLIKE '^[a[b]]'": ["3"],
}

compare_with_spark(TABLES, CONTROL, CASES)
