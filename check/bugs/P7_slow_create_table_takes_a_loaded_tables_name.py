"""Loaded tables and tables made in SQL share their names, and whichever comes second is refused (promises 38b and 68).

A CREATE TABLE waits for a seal. Meanwhile a table of that name is loaded, and is read. One of the two must fail, so that a load which was confirmed can still be read.
The control loads it after the CREATE has finished.
"""
import json

from plain import plain
from trial import *

with plain("a/1") as c:
    (rows := c.root / "rows.csv").write_text("k\n5\n6\n")
    c.load("a", "slow", [1], "p=0")
    c.must("declare", "slow", "--sites", "a", "--seal-by", "p")

    def play(table, p, during):
        job = json.loads(c.must("submit", "--json", f"CREATE TABLE {table} AS SELECT count(*) AS k FROM slow WHERE p = {p}"))["id"]
        loaded = during and c.run("load", table, rows, site="a")[0] == 0
        c.must("seal", "slow", f"p={p}", site="a")
        c.run("wait", job)
        loaded = loaded or not during and c.run("load", table, rows, site="a")[0] == 0
        return loaded, c.sql(f"FROM {table} ORDER BY k"), c.run("get", table, "-")[:2]

    assert (control := play("control", 1, False))[:2] == (False, (0, ["0"], "")), control
    loaded, query, fetched = play("depots", 2, True)
verdict(query[:2] == (0, ["5", "6"] if loaded else ["0"]), f"the load was confirmed: {loaded}; a query on the table then gave {query}, and `get` gave {fetched}")
