"""Once the last node of a rolling upgrade is up, the doctor names no version mismatch, and no file has lost a copy (docs/upgrading.md).

The other release is this binary with another version in its DuckDB library. Site a runs as two halves for a while, each with its own lead.
"""
import collections
import re
import time

from plain import plain
from trial import BRAID, files_under, verdict

with plain("a/1", "a/2", "a/3", "a/4", "b/1", "c/1") as c:
    for n, site in enumerate("aaaabc"):
        c.load(site, "t", [n, 10 + n])
    own = c.sql("SELECT version()")[1][0]
    other = c.root / "other"
    other.write_bytes(BRAID.read_bytes().replace(own.encode() + b"\0", b"v9" + own[2:].encode() + b"\0"))
    other.chmod(0o755)

    def copies():
        return collections.Counter(file.name for file in files_under(c.root, "kept/load-*/*"))

    c.settle()
    before = copies()
    assert max(before.values()) == 3, before
    for nodes, pause in (("a/3", "a/4"), 20), (("a/1", "a/2"), 10), (("b/1",), 10), (("c/1",), 0):
        for node in nodes:
            c.stop(node)
            c.start(node, (other,))
        time.sleep(pause)
    assert c.until(lambda: len(re.findall(r"/\d +up", c.run("nodes")[1])) == 6)
    for site in "abc":
        if "version mismatch" in (said := c.run("doctor", site=site)[1]):
            verdict(False, f"all nodes are up with one version, and the doctor at {site} says:\n{said}")
    c.settle()
    lost, total = before - copies(), c.sql("SELECT sum(k) FROM t")[1]
    verdict(not lost and total == ["90"], f"the table gives {total}, and these copies have gone: {dict(lost)}")
