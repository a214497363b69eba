"""The wrong clocks of a cluster's first site never become the time of a site that joins later (docs/install.md, promise 36, M570).

Site a's two nodes run alone for a moment with clocks three hours behind. Site b, whose clocks are right, must be refused. Once a's have been put right, it joins and is asked the time.
With CONTROL=1, a's clocks go wrong only after b has joined, and most clocks must prevail.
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
    if later:
        code, _, error = c.run("join", c.nodes["a/1"], "--token", c.token, "--name", "b/1", "--address", "127.0.0.1:9",
                               "--config", c.folder("b/1") / "node.yaml", "--data", c.folder("b/1") / "data")
        if code == 0 or "the clock of b/1 says" not in error:
            verdict(False, f"a join to a cluster that is three hours behind ended with {code}: {error}")
        c.stop("a/1", "a/2")
        for node in "a/1", "a/2":
            c.start(node)
        c.settle()
    for node in later:
        c.add(node)
    c.until(lambda: any(abs(off) > 300 for off in error_at("b")), 10)
    off, = error_at("b")
    c.until(lambda: any(abs(off) < 300 for off in error_at("a")), 15)
    off_at_a, = error_at("a")
    verdict(max(abs(off), abs(off_at_a)) < 300, f"now() is {off:.0f} s out at site b, and {off_at_a:.0f} s at site a")
