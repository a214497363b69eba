"""A message that is resent with its `braid.resend_id` takes effect once (promise 71), or is refused.

A statement adds tonight's count to a running total. Its site is cut off while it waits, so its statement_timeout gives 58000: the outcome is unknown.
That error leaves the connection open. The client sets the same id again and resends, on that connection, as a retry loop or a pool does.
The total must be 1. The control resends on a new connection.
"""
import json
import sys
from concurrent.futures import ThreadPoolExecutor

from trial import *

CLIENT = """
import os, psycopg, sys, time
table, reconnect, healed = sys.argv[1:]
statement = f"CREATE OR REPLACE TABLE {table} AS SELECT n + (SELECT count(*) FROM scans WHERE p = 1) AS n FROM {table}"
db = psycopg.connect(autocommit=True)
for timeout in "8s", "0":
    try:
        db.execute(f"SET statement_timeout = '{timeout}'")
        db.execute(f"SET braid.resend_id = 'for-{table}'")
        print(db.execute(statement).statusmessage)
    except psycopg.Error as error:
        print(error.sqlstate)
    while not os.path.exists(healed):
        time.sleep(0.1)
    if reconnect == "yes":
        db = psycopg.connect(autocommit=True)
"""


def until(wanted):
    import time
    assert any(wanted() or time.sleep(0.3) for _ in range(200))


with cluster() as c, ThreadPoolExecutor() as background:
    c.table("scans", "SELECT 1 AS k", sites="a", under="p=1")
    c.must("a", "declare", "scans", "--sites", "a", "--seal-by", "p")
    clients, healed = {}, c.root / "healed"
    for table in "control", "total":
        c.must("a", "sql", f"CREATE TABLE {table} AS SELECT 0 AS n")
    for table, reconnect in ("control", "yes"), ("total", "no"):
        clients[table] = background.submit(c.at, "b", "env", "--", sys.executable, "-c", CLIENT, table, reconnect, healed, limit=150)
    active = lambda: [json.loads(line) for line in c.must("a", "jobs", "--active", "--json").splitlines()]
    until(lambda: len(active()) == 2)
    c.event("cut: b, for: 30s")
    c.must("a", "seal", "scans", "p=1")
    until(lambda: not active())
    until(lambda: c.at("b", "doctor")[0] == 0)
    healed.touch()
    said = {table: client.result()[1].splitlines() for table, client in clients.items()}
    rows = {table: c.rows(f"FROM {table}") for table in clients}
    assert said["control"] == ["58000", "CREATE TABLE"] and rows["control"] == ["1"] and said["total"][0] == "58000", (said, rows)
verdict(rows["total"] == ["1"], f"the client was told {said['total']}, and the total is {rows['total']}, where one run gives ['1']")
