"""A failed load holds jobs (docs/waiting.md). But a loader that reaches only one of its site's three nodes can record nothing, and says so."""
from plain import plain
from trial import verdict

DAY = "day=2024-01-04"

with plain("a/1", "a/2", "a/3") as c:
    c.load("a", "scans", [1], DAY)
    c.settle()
    (late := c.root / "late" / DAY).mkdir(parents=True)
    (late / "evening.csv").write_text("k\n100\n")
    c.stop("a/2", "a/3")
    code, _, told = c.run("load", "scans", late, "--patience", "5s", site="a", limit=180)
    assert code and "could not be recorded" in told, told
    c.stop("a/1")
    c.start("a/2")
    c.start("a/3")
    assert c.until(lambda: c.run("tables", site="a")[0] == 0, 120)
    seen = c.run("sql", "--deadline", "120s", "--format", "csv", "SELECT sum(k) FROM scans", site="a", limit=240)
    assert seen[0] == 0 or "the deadline passed" in seen[2], seen
    verdict(seen[0] != 0, f"the job, whose sum should be 101, gave {seen}")
