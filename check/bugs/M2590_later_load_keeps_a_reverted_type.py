"""After `revert`, a column of integers is that again, though another day was loaded while a bad correction had made it a DOUBLE.

If the revert is refused, its remedy is followed: that day is dropped first, and loaded again.
"""
import json

from plain import plain
from trial import verdict

QUERY = "SELECT 'S' || k FROM t ORDER BY k"

with plain("a/1") as c:
    c.load("a", "t", [1], "bin=1")
    bad = json.loads(c.load("a", "t", [1.5], "bin=1", "--replace", "--json"))["load"]
    later = json.loads(c.load("a", "t", [2], "bin=2", "--json"))["load"]
    code, _, error = c.run("revert", "t", bad, limit=180)
    if code != 0:
        assert later in error and "--keep-types" in error, error
        c.must("drop", "--table", "t", "--load", later)
        c.must("revert", "t", bad)
        c.load("a", "t", [2], "bin=2")
    code, rows, error = c.sql(QUERY, limit=180)
    assert code == 0, error
    verdict(rows == ["S1", "S2"], rows)
