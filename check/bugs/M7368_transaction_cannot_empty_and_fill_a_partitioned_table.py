"""A transaction may empty and fill one table (docs/clients.md).

If the table is partitioned, each statement is accepted, and COMMIT fails for a PARTITION clause that the client never wrote. The control has no partitions.
"""
from client_sessions import *


def refilled(table, partitions):
    run(f"CREATE TABLE {table} {partitions} AS SELECT range AS day, 1 AS kg FROM range(3)")
    try:
        return run("BEGIN", f"TRUNCATE {table}", f"INSERT INTO {table} VALUES (1, 9)", "COMMIT", f"FROM {table}")
    except psycopg.Error as error:
        return error


with serving("a/1"):
    assert refilled("control", "") == [(1, 9)]
    seen = refilled("daily", "PARTITIONED BY (day)")
verdict(seen == [(1, 9)], f"the transaction gave {seen!r}")
