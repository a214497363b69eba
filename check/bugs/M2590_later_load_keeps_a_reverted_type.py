"""After `revert`, a column of integers is that again, though another day was loaded while a bad correction had made it a DOUBLE.

In the control, that day is dropped too and loaded again.
"""
import json

from plain import plain
from trial import verdict

QUERY = "SELECT 'S' || k FROM t ORDER BY k"

with plain("a/1") as c:
    c.load("a", "t", [1], "bin=1")
    bad = json.loads(c.load("a", "t", [1.5], "bin=1", "--replace", "--json"))["load"]
    later = json.loads(c.load("a", "t", [2], "bin=2", "--json"))["load"]
    c.must("revert", "t", bad)
    code, rows, error = c.sql(QUERY, limit=180)
    assert code == 0, error
    c.must("drop", "--table", "t", "--load", later)
    c.load("a", "t", [2], "bin=2")
    assert c.sql(QUERY, limit=180)[1] == ["S1", "S2"]
    verdict(rows == ["S1", "S2"], rows)
