"""braid-spark gives Spark's rows, or refuses a query by name (docs/from-spark.md).

Each listed function must give Spark's value, or be refused. None of these differences is in docs/from-spark.md. The control has ordinary values.
"""
from client_sessions import compare_with_spark

TABLES = [
    "CREATE TABLE edges AS FROM (VALUES (1, 2, CAST(NULL AS STRING), '2027-10-31 02:30:00', '05-01-27')) AS t(x, y, tag, local, day)",
]
CONTROL = {
    "SELECT concat_ws(',', array(tag, 'a')), CAST(to_utc_timestamp('2027-10-30 02:30:00', 'Europe/Berlin') AS STRING) FROM edges": ["a|2027-10-30 00:30:00"],
}
CASES = {
    "SELECT concat_ws(',', array(tag)) FROM edges": [""],
    "SELECT corr(x, y) FROM edges": ["NULL"],
    "SELECT CAST(to_utc_timestamp(local, 'Europe/Berlin') AS STRING) FROM edges": ["2027-10-31 00:30:00"],
    "SELECT try_cast(day AS DATE) FROM edges": ["NULL"],
    "SELECT try_cast('1_0' AS DOUBLE)": ["NULL"],
    "SELECT CAST(CAST(0.5 AS DECIMAL(2, 2)) AS STRING)": ["0.50"],
}

compare_with_spark(TABLES, CONTROL, CASES)
