"""A failed load holds jobs, also if its site could not reach the ledger (docs/waiting.md), and after a power cut.

A load fails at a site of four nodes while the other sites are down. That site then loses power too. One of its nodes
starts well before the other three. In the control, all four start together.
"""
import re

from plain import plain
from trial import eventually, verdict

DAY, SLOW = "day=2024-01-04", ("a/1", "a/2", "a/3")

with plain("b/1", "c/1", "a/4", "a/1", "a/2") as c:
    for table in "control", "scans":
        c.load("a", table, [1], DAY)
    c.add("a/3")  # only now, so that a/4 surely has a copy of the rows
    (late := c.root / "late" / DAY).mkdir(parents=True)
    (late / "evening.csv").write_text("k\n100\n101,102\n")  # a sound file would load, since its site needs no other
    (profile := c.root / "loader.yaml").touch(0o600)
    profile.write_text(re.sub(r"127\.0\.0\.1:\d+", c.nodes["a/1"], (c.root / "a.yaml").read_text()))

    def fail_and_cut(table, starting):
        c.settle()
        c.stop("b/1", "c/1")
        code, _, told = c.run("load", table, late, "--patience", "5s", site="loader", limit=180)
        assert code and "jobs that may read them wait" in told, told
        c.stop()
        for node in "b/1", "c/1", *starting:
            c.start(node)

    def is_held(table):
        return "gave up a load" in c.run("sql", "--allow-partial", f"FROM {table}", site="b")[2]

    fail_and_cut("control", ("a/4", *SLOW))
    eventually(lambda: is_held("control"), "the control's failed load held jobs")
    fail_and_cut("scans", ("a/4",))
    seen = c.run("sql", "--deadline", "50s", "--format", "csv", "SELECT sum(k) FROM scans", site="b", limit=240)
    assert seen[0] == 0 or "the deadline passed" in seen[2], seen
    for node in SLOW:
        c.start(node)
    eventually(lambda: is_held("scans"), "the slow nodes reported the failed load")
    verdict(seen[0] != 0, f"with three of four nodes yet to start, the job, which should have waited, gave {seen}")
