"""A Flight SQL parameter keeps its value, or is refused.

A time of day with nanoseconds is cut to microseconds on its way into a TIME_NS column. The control is a timestamp with the same nanoseconds.
"""
import pyarrow
from adbc_driver_flightsql import dbapi
from client_sessions import *


def stored(table, column, typ):
    run(f"CREATE TABLE {table} (seen {column})")
    with dbapi.connect(os.environ["BRAID_FLIGHT_URI"], json.loads(os.environ["BRAID_FLIGHT_OPTIONS"]), autocommit=True) as db, db.cursor() as cursor, contextlib.suppress(dbapi.Error):
        cursor.executemany(f"INSERT INTO {table} VALUES (?)", pyarrow.table({"seen": pyarrow.array([3723123456789], typ)}))
    return run(f"SELECT seen::VARCHAR FROM {table}")


with serving("a/1"):
    assert (control := stored("control", "TIMESTAMP_NS", pyarrow.timestamp("ns"))) == [("1970-01-01 01:02:03.123456789",)], control
    seen = stored("ticks", "TIME_NS", pyarrow.time64("ns"))
verdict(seen in ([("01:02:03.123456789",)], []), f"01:02:03.123456789 was stored as {seen}")
