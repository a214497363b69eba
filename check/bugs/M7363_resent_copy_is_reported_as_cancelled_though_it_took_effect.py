"""A write that is reported as cancelled has changed nothing. If that is not known, the error is 58000 (docs/clients.md).

A COPY takes effect, and is sent again under its braid.resend_id, as after a lost answer. This time it passes the statement_timeout while the rows arrive.
Braid says that it was cancelled, and the client, which takes that for a failure, sends it under a new id. The control's resend has no timeout.
"""
import time

from client_sessions import *


def send(table, resend_id, timeout=0):
    with psycopg.connect(autocommit=True) as db:
        db.execute(f"SET braid.resend_id = '{resend_id}'; SET statement_timeout = {timeout}")
        try:
            with db.cursor().copy(f"COPY {table} FROM STDIN") as copy:
                time.sleep(3 * timeout / 1000)  # the node's clock has started, since it has asked for the rows
                copy.write_row((1,))
        except psycopg.Error as error:
            return error
    return None


def resent(table, timeout):
    run(f"CREATE TABLE {table} (id INT)")
    assert send(table, table) is None
    if (error := send(table, table, timeout)) and error.sqlstate != "58000":
        assert send(table, f"{table}-anew") is None
    return error, run(f"SELECT count(*) FROM {table}")[0][0]


with serving("a/1"):
    assert resent("control", 0) == (None, 1)
    told, rows = resent("parcels", 1000)
verdict(rows == 1, f"the resend was told {told!r}, and the row is there {rows} times")
