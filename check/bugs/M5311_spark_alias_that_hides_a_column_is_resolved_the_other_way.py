"""braid-spark gives Spark's rows, or refuses a query by name (docs/from-spark.md).

A name that is both a column and an alias must mean what it does in Spark.

In an expression of ORDER BY, Spark takes the alias, and the translation the column. In HAVING, Spark takes a column that is grouped by, and the translation the alias.
The control gives the aliases names of their own.
"""
from client_sessions import compare_with_spark

TABLES = [
    "CREATE TABLE parcels AS FROM (VALUES (1, 5, 'air'), (2, 12, 'other'), (3, NULL, NULL)) AS t(id, kg, mode)",
]
CONTROL = {
    "SELECT id, coalesce(kg, 100) AS weight FROM parcels ORDER BY weight * 2 DESC LIMIT 1": ["3|100"],
    "SELECT coalesce(mode, 'other') AS label, count(*) FROM parcels GROUP BY mode HAVING mode IS NULL": ["other|1"],
}
CASES = {
    "SELECT id, coalesce(kg, 100) AS kg FROM parcels ORDER BY kg * 2 DESC LIMIT 1": ["3|100"],
    "SELECT coalesce(mode, 'other') AS mode, count(*) FROM parcels GROUP BY mode HAVING mode IS NULL": ["other|1"],
}

compare_with_spark(TABLES, CONTROL, CASES)
