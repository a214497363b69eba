"""A write that is sent again under its braid.resend_id is safe, and happens once (docs/clients.md).

A transaction has CREATE TABLE IF NOT EXISTS and an INSERT. The client sends the same text again under the same id, as after a lost answer.
Braid refuses it as "other SQL", and says to use a new id. The client does, and the row is there twice. In the control the table exists already.
"""
from client_sessions import *


def send(table, resend_id):
    try:
        run(f"SET braid.resend_id = '{resend_id}'", "BEGIN", f"CREATE TABLE IF NOT EXISTS {table} (id INT)", f"INSERT INTO {table} VALUES (1)", "COMMIT")
    except psycopg.Error as error:
        return error
    return None


def resent(table):
    assert send(table, table) is None
    if (error := send(table, table)) and error.sqlstate != "58000":  # a definite failure, so the client tries anew
        assert send(table, f"{table}-anew") is None
    return error, run(f"SELECT count(*) FROM {table}")[0][0]


with serving("a/1"):
    run("CREATE TABLE control (id INT)")
    assert resent("control") == (None, 1)
    told, rows = resent("parcels")
verdict(rows == 1, f"the resend was told {told!r}, and the row is there {rows} times")
