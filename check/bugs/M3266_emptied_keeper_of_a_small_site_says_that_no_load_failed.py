"""A failed load holds jobs, also if its site could not reach the ledger (docs/waiting.md), and a node then loses its disk.

This is M3190 at a site of three nodes, which all record the failure. Two stay down, and the third returns with an empty disk.
In the control it returns with its disk.
"""
import re
import shutil

from plain import plain
from trial import eventually, verdict

DAY, SITE = "day=2024-01-04", ("a/1", "a/2", "a/3")

with plain("b/1", "c/1", *SITE) as c:
    for table in "control", "scans":
        c.load("b", table, [1], DAY)
        c.load("a", table, [0], "day=2024-01-03")
        c.must("declare", table, "--irregular")
    (late := c.root / "late" / DAY).mkdir(parents=True)
    (late / "evening.csv").write_text("k,note\n100,x\n")  # a new column needs the ledger

    def fail_and_cut(table, empty):
        c.stop("b/1", "c/1")
        code, _, told = c.run("load", table, late, "--patience", "5s", site="a", limit=180)
        assert code and "jobs that may read them wait" in told and "could not be recorded" not in told, told
        c.stop()
        if empty:
            shutil.rmtree(c.folder("a/3") / "data")
        for node in "a/3", "b/1", "c/1":
            c.start(node)
        eventually(lambda: re.search(r"a/3\s+up", c.run("nodes", site="b")[1]), "a/3 was up")

    def job_while_two_are_down(table, empty):
        fail_and_cut(table, empty)
        query = f"FROM {table} WHERE day = '2024-01-04'"
        seen = c.run("sql", "--deadline", "60s", "--format", "csv", f"SELECT sum(k) {query}", site="b", limit=240)
        assert seen[0] == 0 or "the deadline passed" in seen[2], seen
        for node in "a/1", "a/2":
            c.start(node)
        eventually(lambda: "gave up a load" in c.run("sql", "--allow-partial", query, site="b")[2], "the site reported the failed load")
        return seen

    assert (control := job_while_two_are_down("control", empty=False))[0] != 0, control
    c.settle()
    seen = job_while_two_are_down("scans", empty=True)
    verdict(seen[0] != 0, f"with two nodes down and the site's last one emptied, the job, whose sum should be 101, gave {seen}")
