"""A revert does not ask the user to drop rows that are older than its load, and that a drain has moved since (docs/reloading.md).

The control is reverted before the drain.
"""
import json

from plain import plain
from trial import verdict

with plain("a/1", "b/1") as c:
    def spoil(table):
        c.load("b", table, [7], "bin=0")
        c.load("a", table, [1], "bin=1")
        return json.loads(c.load("a", table, [1.5], "bin=1", "--replace", "--json"))["load"]

    c.must("revert", "control", spoil("control"), site="a")
    bad = spoil("scans")
    c.must("drain", "b", "--to", "a", limit=180)
    moved = next(line.split()[0] for line in c.must("loads", "scans").splitlines() if "loaded by b" in line)
    code, _, error = c.run("revert", "scans", bad, site="a", limit=180)
    assert code in (0, 3), error
verdict(not (moved in error and "braid drop" in error), error)
