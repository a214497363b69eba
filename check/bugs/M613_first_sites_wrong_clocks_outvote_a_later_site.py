"""Jobs go by the time that most clocks agree on, also if the cluster's first site has wrong ones (docs/operators.md, promise 36, M570).

Site a's two nodes run alone for a moment with clocks three hours behind. Site b then joins, with three right clocks, and is asked the time.
With CONTROL=1, a's clocks go wrong only after b has joined.
"""
import os, time
from plain import plain, with_clock
from trial import verdict

right = ["b/1", "b/2", "b/3"]
first, later = (right, []) if os.environ.get("CONTROL") else ([], right)

with plain("a/1", "a/2", *first) as c:
    behind = with_clock(c, -3 / 24)
    c.stop("a/1", "a/2")
    for node in "a/1", "a/2":
        c.start(node, behind)
    error_at = lambda site: [float(now) - time.time() for now in c.sql("SELECT epoch(now())", site=site)[1]]
    assert c.until(lambda: error_at("a"), 60)
    time.sleep(4)
    for node in later:
        c.add(node)
    c.until(lambda: any(abs(off) > 300 for off in error_at("b")), 10)
    off, = error_at("b")
    c.until(lambda: any(abs(off) < 300 for off in error_at("a")), 15)
    off_at_a, = error_at("a")
    verdict(max(abs(off), abs(off_at_a)) < 300, f"now() is {off:.0f} s out at site b, and {off_at_a:.0f} s at site a")
