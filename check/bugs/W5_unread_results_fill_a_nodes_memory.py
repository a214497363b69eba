"""A "user's connections to one node may hold 512 MiB between them" (docs/analysts.md), so no user can "fill a node's memory with connections" (docs/security.md).

A user with only the role submit opens up to 90 connections. Each asks for 2,000 rows of 15 kB, and is slow to read them. The node, whose `memory` is 1 GiB,
may refuse them or make them wait. The control holds the same rows in cursors, and is stopped by the budget.
"""
import json
import re
import select
import time
from pathlib import Path

import psycopg
from plain import plain
from trial import verdict

QUERY, CONNECTIONS, ALLOWED = "SELECT repeat('x', 15000) || k FROM t", 90, 1500  # MiB, which is three times the budget, for the collector


def growth(hold):
    with plain("a/1") as c:
        c.load("a", "t", range(2000))
        c.must("user", "add", "ada", "--roles", "submit", "--out", c.root / "ada.yaml")
        host, port = c.nodes["a/1"].split(":")
        token = json.loads(c.must("env", "--json", site="ada"))["PGPASSWORD"]
        resident = lambda: int(re.search(r"RssAnon:\s+(\d+)", Path(f"/proc/{c.running['a/1'].pid}/status").read_text())[1]) >> 10
        before, held = resident(), []
        try:
            for _ in range(CONNECTIONS):
                held.append(psycopg.connect(host=host, port=port, user="x", dbname="braid", password=token, sslmode="require", autocommit=True))
                hold(held[-1])
                if resident() - before > ALLOWED:
                    break
        except psycopg.Error as error:
            print(f"refused after {len(held)} connections:", error)
        return resident() - before


def in_a_cursor(connection):
    connection.execute(f"DECLARE c CURSOR WITH HOLD FOR {QUERY}")
    connection.execute("FETCH 1 FROM c")


def unread(connection):
    connection.pgconn.send_query(QUERY.encode())
    select.select([connection.fileno()], [], [], 5)  # until the first rows come
    time.sleep(0.2)


control = growth(in_a_cursor)
print(f"with cursors the node grew by {control} MiB")
assert control < ALLOWED
grown = growth(unread)
verdict(grown < ALLOWED, f"with unread results the node grew by {grown} MiB")
