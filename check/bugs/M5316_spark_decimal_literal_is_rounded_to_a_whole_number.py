"""braid-spark gives Spark's rows, or refuses a query by name (docs/from-spark.md).

A literal with the suffix BD is an exact decimal in Spark. The translation rounds it to a whole number. The control has no suffix.
"""
from client_sessions import compare_with_spark

TABLES = [
    "CREATE TABLE parcels AS FROM (VALUES (1, 5, 'air'), (2, 12, 'other'), (3, NULL, NULL)) AS t(id, kg, mode)",
]
CONTROL = {
    "SELECT id, kg * 0.19 FROM parcels": ["1|0.95", "2|2.28", "3|NULL"],
}
CASES = {
    "SELECT id, kg * 0.19BD FROM parcels": ["1|0.95", "2|2.28", "3|NULL"],
}

compare_with_spark(TABLES, CONTROL, CASES)
