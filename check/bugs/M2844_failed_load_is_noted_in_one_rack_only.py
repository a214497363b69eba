"""A failed load holds jobs, and a site that cannot reach the ledger records it in its own log (docs/waiting.md).

Site a has racks of three and four nodes. Two loads fail there while the other sites are down, one through a node of
each rack. The small rack then loses power, and the other sites return. The control is the load through the large rack.
"""
import re

from plain import Plain, plain
from trial import BRAID, eventually, verdict

DAY, SMALL, LARGE = "day=2024-01-04", ("a/1", "a/2", "a/3"), ("a/4", "a/5", "a/6", "a/7")
start = Plain.start


def start_in_rack(c, node):
    start(c, node, ("sh", "-c", f'exec "$0" "$@" --rack {"small" if node in SMALL else "large"}', BRAID))


Plain.start = start_in_rack

with plain("b/1", "c/1", *SMALL, *LARGE) as c:
    for table in "control", "scans":
        c.load("a", table, [1], DAY)
    c.settle()
    (late := c.root / "late" / DAY).mkdir(parents=True)
    (late / "evening.csv").write_text("k,note\n100,x\n")  # a new column needs the ledger

    c.stop("b/1", "c/1")
    for table, node in ("control", "a/4"), ("scans", "a/1"):
        profile = re.sub(r"127\.0\.0\.1:\d+", c.nodes[node], (c.root / "a.yaml").read_text())
        (c.root / "loader.yaml").touch(0o600)
        (c.root / "loader.yaml").write_text(profile)
        code, _, told = c.run("load", table, late, "--patience", "5s", site="loader", limit=180)
        assert code and "jobs that may read them wait" in told, told
    c.stop(*SMALL)
    c.start("b/1")
    c.start("c/1")

    # The small rack may have most of the site's log, which then answers no job.
    control, seen = (c.run("sql", "--deadline", "60s", "--format", "csv", f"SELECT sum(k) FROM {table}", site="b", limit=240) for table in ("control", "scans"))
    assert "the deadline passed" in control[2] and (seen[0] == 0 or "the deadline passed" in seen[2]), (control, seen)
    for node in SMALL:
        c.start(node)
    for table in "control", "scans":
        eventually(lambda table=table: "gave up a load" in c.run("sql", "--allow-partial", f"FROM {table}", site="b", limit=180)[2], "the site reported the failed load")
    verdict(seen[0] != 0, f"the loader was told {told!r}; the job, whose sum should be 101, gave {seen}")
