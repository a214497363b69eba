"""A node's key should be of no use once its certificate has expired. Node c/1 was switched off and never removed, and its folder is started 400 days later.
"""
import re

from plain import plain, with_clock
from trial import eventually, verdict

with plain("a/1", "b/1", "c/1") as c:
    later = with_clock(c, 400)
    c.stop()
    for node in c.nodes:
        c.start(node, later)

    def is_admitted():
        return bool(re.search(r"c/1\s+up", c.run("nodes", site="a", limit=10)[1]))

    eventually(lambda: is_admitted() or c.running["c/1"].poll() is not None, "c/1 was admitted or stopped")
    verdict(c.running["c/1"].poll() is not None, c.run("nodes", site="a")[1])
