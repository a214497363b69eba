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
for timeout in "30s", "0":
    try:
        db.execute(f"SET statement_timeout = '{timeout}'")
        db.execute(f"SET braid.resend_id = 'for-{table}'")
        print(db.execute(statement).statusmessage)
    except psycopg.Error as error:
        print(error.sqlstate)
    open(f"{healed}-{table}", "w").close()
    while not os.path.exists(healed):
        time.sleep(0.1)
    if reconnect == "yes":
        db = psycopg.connect(autocommit=True)
"""


def links_of_b(mbps):
    for other in "ac":
        c.event(f"link: [{other}, b], mbps: {mbps}")


with cluster() as c, ThreadPoolExecutor() as background:
    c.table("scans", "SELECT 1 AS k", sites="a", under="p=1")
    c.must("a", "declare", "scans", "--sites", "a", "--seal-by", "p")
    clients, healed = {}, c.root / "healed"
    for table in "control", "total":
        c.must("a", "sql", f"CREATE TABLE {table} AS SELECT 0 AS n")
    for table, reconnect in ("control", "yes"), ("total", "no"):
        clients[table] = background.submit(c.at, "b", "env", "--", sys.executable, "-c", CLIENT, table, reconnect, healed, limit=150)
    active = lambda: [json.loads(line) for line in c.must("a", "jobs", "--active", "--json").splitlines()]
    eventually(lambda: len(active()) == 2, "both statements waited")
    links_of_b(0)
    c.must("a", "seal", "scans", "p=1")
    eventually(lambda: not active() and len(list(c.root.glob("healed-*"))) == 2, "both had finished, and both clients had given up")
    links_of_b(500)
    eventually(lambda: c.at("b", "doctor")[0] == 0, "b was back")
    healed.touch()
    said = {table: client.result()[1].splitlines() for table, client in clients.items()}
    rows = {table: c.rows(f"FROM {table}") for table in clients}
    assert said["control"] == ["58000", "CREATE TABLE"] and rows["control"] == ["1"] and said["total"][0] == "58000", (said, rows)
verdict(rows["total"] == ["1"], f"the client was told {said['total']}, and the total is {rows['total']}, where one run gives ['1']")
