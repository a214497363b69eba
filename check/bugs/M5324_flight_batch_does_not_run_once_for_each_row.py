"""Flight SQL's executemany runs a statement once for each row of values, or refuses it.

Braid joins the rows of an INSERT ... VALUES into one statement, unless they have the word FROM. A macro that reads the table hides that word,
so every row gets the same next id. The control writes the macro's subquery out.
"""
from adbc_driver_flightsql import dbapi
from client_sessions import *


def ids(table, next_id):
    run(f"CREATE TABLE {table} AS SELECT 1 AS id, 'first' AS name", f"CREATE MACRO next_{table}() AS (SELECT max(id) + 1 FROM {table})")
    with dbapi.connect(os.environ["BRAID_FLIGHT_URI"], json.loads(os.environ["BRAID_FLIGHT_OPTIONS"]), autocommit=True) as db, db.cursor() as cursor, contextlib.suppress(dbapi.Error):
        cursor.executemany(f"INSERT INTO {table} VALUES ({next_id}, ?)", [("second",), ("third",)])
    return [id for (id,) in run(f"SELECT id FROM {table} ORDER BY id")]


with serving("a/1"):
    assert (control := ids("control", "(SELECT max(id) + 1 FROM control)")) == [1, 2, 3], control
    seen = ids("depots", "next_depots()")
verdict(seen in ([1, 2, 3], [1]), f"the table has the ids {seen}, and DuckDB has [1, 2, 3]")
