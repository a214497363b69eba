"""braid-spark gives Spark's rows, or refuses a query by name (docs/from-spark.md).

A string with a quote in it must keep its value.

The translation drops a doubled quote, and keeps the backslash before a double quote. So a filter matches nothing. The control escapes the apostrophe with a backslash.
"""
from client_sessions import compare_with_spark

TABLES = [
    "CREATE TABLE people AS FROM (VALUES (1, concat('O', chr(39), 'Brien')), (2, 'OBrien'), (3, concat('5', chr(34), ' pipe'))) AS t(id, name)",
]
CONTROL = {
    "SELECT id FROM people WHERE name = 'O\\'Brien'": ["1"],
}
CASES = {
    "SELECT id FROM people WHERE name = 'O''Brien'": ["1"],
    "SELECT id FROM people WHERE name = '5\\\" pipe'": ["3"],
}

compare_with_spark(TABLES, CONTROL, CASES)
