"""braid-spark gives Spark's rows, or refuses a query by name (docs/from-spark.md).

Parsing by a format must give Spark's date.

Spark reads yy as a year from 2000, and takes 1970 for a missing year. The translation has 1969 for 69, and 1900. The control has years of four digits.
"""
from client_sessions import compare_with_spark

TABLES = [
    "CREATE TABLE leases AS FROM (VALUES (1, '05/01/27', '05/01/2027', '10:30:00'), (2, '01/02/75', '01/02/2075', '00:00:05')) AS t(id, short, whole, clock)",
]
CONTROL = {
    "SELECT id, to_date(whole, 'dd/MM/yyyy') FROM leases": ["1|2027-01-05", "2|2075-02-01"],
}
CASES = {
    "SELECT id, to_date(short, 'dd/MM/yy') FROM leases": ["1|2027-01-05", "2|2075-02-01"],
    "SELECT id, unix_timestamp(clock, 'HH:mm:ss') FROM leases": ["1|37800", "2|5"],
}

compare_with_spark(TABLES, CONTROL, CASES)
