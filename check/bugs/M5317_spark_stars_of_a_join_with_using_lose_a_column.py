"""braid-spark gives Spark's rows, or refuses a query by name (docs/from-spark.md).

SELECT a.*, b.* over a join with USING gives each side's own key in Spark. The translation gives one merged key, so a column is missing and NULLs are filled.

The control joins with ON.
"""
from client_sessions import compare_with_spark

TABLES = [
    "CREATE TABLE parcels AS FROM (VALUES (1, 5, 'air'), (2, 12, 'other'), (3, NULL, NULL)) AS t(id, kg, mode)",
    "CREATE TABLE claims AS FROM (VALUES (2, 30), (9, 40)) AS t(id, euros)",
]
CONTROL = {
    "SELECT p.*, c.* FROM parcels p LEFT JOIN claims c ON p.id = c.id": ["1|5|air|NULL|NULL", "2|12|other|2|30", "3|NULL|NULL|NULL|NULL"],
}
CASES = {
    "SELECT p.*, c.* FROM parcels p LEFT JOIN claims c USING (id)": ["1|5|air|NULL|NULL", "2|12|other|2|30", "3|NULL|NULL|NULL|NULL"],
    "SELECT c.* FROM parcels p LEFT JOIN claims c USING (id)": ["2|30", "NULL|NULL", "NULL|NULL"],
}

compare_with_spark(TABLES, CONTROL, CASES)
