"""While the nodes that have recorded a failed load are down, jobs on that table wait (docs/waiting.md).

The site's fourth node is being restarted when a load fails. It is then up beside the other three, while the control's load fails. Then those three go down.
"""
import re

from plain import plain
from trial import eventually, verdict

DAY = "day=2024-01-04"

with plain("b/1", "c/1", "a/4", "a/1", "a/2") as c:
    def fail_load(table, node):
        (late := c.root / "late" / table / DAY).mkdir(parents=True)
        (late / "evening.csv").write_text("k,note\n100,x\n")  # a new column needs the ledger
        (profile := c.root / "loader.yaml").touch(0o600)
        profile.write_text(re.sub(r"127\.0\.0\.1:\d+", c.nodes[node], (c.root / "a.yaml").read_text()))
        code, _, told = c.run("load", table, late, "--patience", "5s", site="loader", limit=180)
        assert code and "jobs that may read them wait" in told, told
        return late, told

    def start(*nodes):
        for node in nodes:
            c.start(node)
        eventually(lambda: all(re.search(rf"{node}\s+up", c.run("nodes", site="b")[1]) for node in nodes), f"{nodes} were up")

    def total(table):
        seen = c.run("sql", "--deadline", "50s", "--format", "csv", f"SELECT sum(k) FROM {table} WHERE day = '2024-01-04'", site="b", limit=240)
        assert seen[0] == 0 or "the deadline passed" in seen[2], seen
        return seen

    for table in "scans", "control":
        c.load("a", table, [1], DAY)
    c.add("a/3")  # only now, so that a/4 surely has a copy of the rows
    c.settle()
    c.stop("a/4")
    eventually(lambda: re.search(r"a/4\s+down", c.run("nodes", site="a")[1]), "a/4 was down")
    c.stop("b/1", "c/1")
    assert "could not be recorded" not in fail_load("scans", "a/1")[1]
    c.start("a/4")
    fail_load("control", "a/1")
    c.stop("a/1", "a/2", "a/3")
    start("b/1", "c/1")
    eventually(lambda: re.search(r"a/4\s+up", c.run("nodes", site="b")[1]), "b saw a/4")
    seen, control = total("scans"), total("control")
    assert control[0] != 0, control
    start("a/1", "a/2", "a/3")
    eventually(lambda: "gave up a load" in c.run("sql", "--allow-partial", "FROM scans WHERE day = '2024-01-04'", site="b")[2], "the site reported the failed load")
    verdict(seen[0] != 0, f"with three of its nodes down, the job, whose sum should be 101, gave {seen}")
