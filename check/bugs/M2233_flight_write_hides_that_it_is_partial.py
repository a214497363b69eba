"""Flight SQL refuses a partial result unless it was asked for, and gives warnings in the schema's metadata (promise 39e).

An INSERT reads a partial table. It must be refused, or warn. The control is the same statement through braid sql.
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

    c.load("a", "scans", [1], "day=2027-01-01")
    c.load("b", "scans", [2], "day=2027-01-01")
    c.load("a", "scans", [3], "day=2027-01-02")
    c.must("sql", "--allow-partial", "CREATE TABLE early AS SELECT k FROM scans WHERE day = '2027-01-02'")
    c.must("sql", "CREATE TABLE total AS SELECT 0::BIGINT AS k")
    assert fetch("FROM total") == [0]
    insert = "INSERT INTO total FROM early"
    assert "partial" in c.run("sql", insert, limit=120)[2]
    with dbapi.connect(uri, json.loads(options), autocommit=True) as connection, connection.cursor() as cursor:
        try:
            cursor.execute(insert)
            told = cursor.fetch_arrow_table().schema.metadata
        except dbapi.Error as error:
            told = str(error)
            assert "partial" in told, error
    verdict("partial" in str(told), f"of the missing site, the client is told: {told}")
