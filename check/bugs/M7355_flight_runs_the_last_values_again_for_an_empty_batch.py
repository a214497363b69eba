"""A Flight SQL statement runs once, with the values that it was sent (docs/clients.md).

An ADBC cursor executes one INSERT for each Arrow batch of a stream, and the second batch has no rows. The first batch's row is inserted again.
The control sends each batch through a new cursor.
"""
import pyarrow
from adbc_driver_flightsql import dbapi
from client_sessions import *


def inserted(table, cursor_for_batch):
    run(f"CREATE TABLE {table} (id BIGINT)")
    for ids in [1], [], [2]:
        with contextlib.suppress(dbapi.Error):
            cursor_for_batch().execute(f"INSERT INTO {table} VALUES (?)", pyarrow.record_batch([pyarrow.array(ids, pyarrow.int64())], ["id"]))
    return [id_ for id_, in run(f"FROM {table} ORDER BY id")]


with serving("a/1"), contextlib.ExitStack() as stack:
    db = stack.enter_context(dbapi.connect(os.environ["BRAID_FLIGHT_URI"], json.loads(os.environ["BRAID_FLIGHT_OPTIONS"]), autocommit=True))
    assert inserted("control", lambda: stack.enter_context(db.cursor())) == [1, 2]
    cursor = stack.enter_context(db.cursor())
    seen = inserted("parcels", lambda: cursor)
verdict(seen == [1, 2], f"the batches had the ids 1 and 2, and the table has {seen}")
