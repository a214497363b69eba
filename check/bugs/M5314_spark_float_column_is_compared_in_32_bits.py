"""braid-spark gives Spark's rows, or refuses a query by name (docs/from-spark.md).

Spark compares a FLOAT column with a decimal as two doubles. The translation rounds the decimal to a FLOAT, so rows at the boundary change sides.

The control casts the column to DOUBLE.
"""
from client_sessions import compare_with_spark

TABLES = [
    "CREATE TABLE scores AS FROM (VALUES (1, CAST(0.1 AS REAL)), (2, CAST(0.3 AS REAL)), (3, CAST(0.7 AS REAL))) AS t(id, score)",
]
CONTROL = {
    "SELECT id FROM scores WHERE CAST(score AS DOUBLE) > 0.1": ["1", "2", "3"],
}
CASES = {
    "SELECT id FROM scores WHERE score > 0.1": ["1", "2", "3"],
    "SELECT id FROM scores WHERE score >= 0.7": [],
}

compare_with_spark(TABLES, CONTROL, CASES)
