"""if(n = 0, 0, f(n)) calls a Python function on the rows that the condition keeps from it, so the job fails.

It should give the answer of the same CASE, as it does for a division in SQL.
"""
from guarding import function, rows, with_python
from trial import verdict

with with_python("a/1") as c:
    c.load("a", "parcels", [0, 1, 2, 4])
    assert function(c, "share(n BIGINT) RETURNS BIGINT", "def share(n): return [100 // v for v in n.to_pylist()]")[0] == 0
    assert rows(c, "SELECT sum(CASE WHEN k = 0 THEN 0 ELSE share(k) END) FROM parcels") == ["175"]
    assert rows(c, "SELECT sum(if(k = 0, 0, 100 // k)) FROM parcels") == ["175"]
    code, out, error = c.sql("SELECT sum(if(k = 0, 0, share(k))) FROM parcels")
    verdict(out == ["175"], out if code == 0 else f"the job failed: {error.splitlines()[-1]}")
