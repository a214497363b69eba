"""A failed load holds jobs, also if its site could not reach the ledger (docs/waiting.md), and a node then loses its disk.

A load fails at a site of four nodes while the other sites are down. Of the three nodes that know, two stay down, and one
returns with an empty disk.
"""
import re
import shutil

from plain import plain
from trial import eventually, verdict

DAY = "day=2024-01-04"

with plain("b/1", "c/1", "a/4", "a/1", "a/2", "a/3") as c:
    c.load("b", "scans", [1], DAY)
    (late := c.root / "late" / DAY).mkdir(parents=True)
    (late / "evening.csv").write_text("k\n100\n")
    (profile := c.root / "loader.yaml").touch(0o600)
    profile.write_text(re.sub(r"127\.0\.0\.1:\d+", c.nodes["a/1"], (c.root / "a.yaml").read_text()))
    c.stop("b/1", "c/1")
    code, _, told = c.run("load", "scans", late, "--patience", "5s", site="loader", limit=180)
    assert code and "jobs that may read them wait" in told, told
    c.stop("a/1", "a/2", "a/3")
    shutil.rmtree(c.folder("a/3") / "data")
    for node in "a/3", "b/1", "c/1":
        c.start(node)
    eventually(lambda: re.search(r"a/3\s+up", c.run("nodes", site="b")[1]), "the node with the new disk was up")
    seen = c.run("sql", "--deadline", "30s", "--format", "csv", "SELECT sum(k) FROM scans", site="b", limit=240)
    assert seen[0] == 0 or "the deadline passed" in seen[2], seen
    c.start("a/2")
    eventually(lambda: "gave up a load" in c.run("sql", "--allow-partial", "FROM scans", site="b")[2], "a second keeper reported the failed load")
    verdict(seen[0] != 0, f"with two keepers down and one emptied, the job, whose sum should be 101, gave {seen}")
