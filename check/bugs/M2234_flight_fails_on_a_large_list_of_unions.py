"""Flight SQL gives DuckDB's Arrow types (promise 39e).

A result has lists of unions, with some megabytes in each of DuckDB's chunks. The control has short texts.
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

    def count(width):
        union = "UNION(number BIGINT, note VARCHAR)"
        value = f"CASE WHEN i % 2 = 0 THEN i::{union} ELSE repeat('x', {width})::{union} END"
        return len(fetch(f"SELECT CASE WHEN i % 5 <> 0 THEN [{value}] END FROM range(12000) r(i) ORDER BY i"))

    assert count(4) == 12000
    try:
        seen = count(4000)
    except (dbapi.Error, OSError) as error:
        seen = str(error)[:200]
        assert "arrow/ipc" in seen, error
    verdict(seen == 12000, seen)
