"""A cluster has four sites of two nodes, and five voters. A site that has one of those goes down.

For as long as it is away, the ledger's leader adds a learner at another site, sends it the whole ledger, removes it as surplus, and begins again.
So the links carry one copy after another, and the vote never moves. At most one or two copies should be sent.
The control is the same cluster before the fault, whose links are nearly idle.
"""
import base64
import collections
import os
import re
import time

from trial import cluster, eventually, verdict

VIEWS, VIEW_BYTES, WATCH_S = 40, 150_000, 100
LEDGER_BYTES = VIEWS * VIEW_BYTES  # at least, however it is compressed


def received(t, sites):
    """Bytes that have come into those sites from others."""
    lines = [line for site in sites for line in t.lab("exec", site, "--", "cat", "/proc/net/dev")[1].splitlines()[2:]]
    return sum(int(line.split(":")[1].split()[0]) for line in lines if line.split(":")[0].strip() != "lo")


def copies_in(t, sites, seconds):
    before = received(t, sites)
    time.sleep(seconds)  # it measures a rate
    return round((received(t, sites) - before) / LEDGER_BYTES, 1)


with cluster("abcd", nodes=2) as t:
    for n in range(VIEWS):
        t.must("a", "sql", t.file(f"v{n}.sql", f"CREATE VIEW v{n} AS SELECT '{base64.b64encode(os.urandom(VIEW_BYTES)).decode()}' AS x"))
    votes = collections.Counter(re.findall(r"(?m)^(\w)/\d .*\bvoter\b", t.must("a", "nodes")))
    dark = next(site for site in "cba" if votes[site] == 1)
    rest = [site for site in "abcd" if site != dark]
    calm = copies_in(t, rest, 25)
    assert calm < 0.5, calm
    t.event(f"kill: {dark}")
    eventually(lambda: t.at(rest[0], "sql", "CREATE OR REPLACE VIEW w AS SELECT 1")[0] == 0, "the ledger took a write")
    copies = copies_in(t, rest, WATCH_S)
    added = sum(len(re.findall(r"ledger: change of members.*act=add", log.read_text(errors="replace"))) for log in t.logs())
    verdict(copies < 4, f"the links carried {calm} times the ledger's bytes in 25 calm seconds, and {copies} times in {WATCH_S} s without site {dark}; {added} members were added")
