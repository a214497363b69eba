"""A finished job gives DuckDB's answer (promise 1), also through Flight SQL (39e).

The total time of 100,000 journeys of 30 hours must arrive as that, or as an error that names the interval. The control has 1,000.
"""
import json

from adbc_driver_flightsql import dbapi
from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    uri, options = (c.must("env", "--", "printenv", name) for name in ("BRAID_FLIGHT_URI", "BRAID_FLIGHT_OPTIONS"))

    def fetch(query):
        with dbapi.connect(uri, json.loads(options), autocommit=True) as connection, connection.cursor() as cursor:
            cursor.execute(query)
            return cursor.fetch_arrow_table()[0].to_pylist()

    def hours(journeys):
        (total,) = fetch(f"SELECT to_seconds(sum(30 * 3600)) FROM range({journeys})")
        return (total.months * 30 + total.days) * 24 + total.nanoseconds / 3600e9

    assert hours(1000) == 30_000
    try:
        seen = hours(100_000)
    except dbapi.Error as error:
        assert "interval" in str(error).lower(), error
        verdict(True, error)
    verdict(seen == 3_000_000, f"3,000,000 hours arrive as {seen:,.0f}")
