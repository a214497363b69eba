"""Site c fails its first load of a table while it is cut off. A job elsewhere should wait. The control's table is declared for c.
"""
import json

from plain import plain
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1") as c:
    for table in "control", "t":
        c.load("a", table, [1])
    c.must("declare", "control", "--sites", "a,c")
    (file := c.root / "first.csv").write_text("k\n10\n")
    # Site c never runs beside the others from here on, which cuts it off without any timing.
    c.stop("a/1", "b/1")
    failed = c.run("load", "t", file, "--patience", "1s", site="c", limit=180)
    assert failed[0] not in (0, None), failed
    c.stop("c/1")
    for node in "a/1", "b/1":
        c.start(node)
    eventually(lambda: c.sql("SELECT 1", site="a")[0] == 0, "a and b run jobs")
    c.must("submit", "--name", "held", "SELECT sum(k) FROM control", site="a", limit=180)
    # Any job may wait for c until that is found dark, so only the job's end tells.
    got = c.run("sql", "--deadline", "3m", "SELECT sum(k) FROM t", site="a", limit=400)
    assert got[0] == 0 or "site c " in got[2], got
    eventually(lambda: "site c " in json.loads(c.must("status", "--json", "held", site="a"))["waiting"], "the control waits for c")
verdict(got[0] != 0, f"the job gave {got}, and c's load had ended with {failed}")
