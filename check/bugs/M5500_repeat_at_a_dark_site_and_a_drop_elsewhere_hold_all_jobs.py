"""A site that is cut off offers its growing folder again, as docs/loading.md says that it may. Another site drops one of its own loads meanwhile.

When the link is back, every job on that partition waits with "site c may have lost its newest loads", until an operator runs `braid forgo`.
Site c has lost no disk and no row, and the dropped load was never its own. The job should run by itself. The control leaves out the drop.
"""
import json
import time

from outages import answer_or_reason
from trial import cluster, eventually, verdict


def outage(t, table, drop):
    """The answer of a job after the outage, or why it still waits 45 s later."""
    t.file(f"{table}/c/p=1/first.csv", "k\n1\n")
    t.must("c", "load", table, folder := t.root / "files" / table / "c")
    t.must("a", "load", table, t.file(f"{table}/a/p=1/good.csv", "k\n20\n"))
    mistake = json.loads(t.must("a", "load", "--json", table, t.file(f"{table}/a/p=1/mistake.csv", "k\n300\n")))["load"]
    assert t.rows(f"SELECT sum(k) FROM {table}") == ["321"]

    t.event("cut: c, for: 40s")
    back = time.time() + 40
    eventually(lambda: t.at("c", "policy", "--patience", "3s")[0] == 5, "site c was out of reach")
    t.file(f"{table}/c/p=1/second.csv", "k\n4000\n")
    t.must("c", "load", table, folder)
    if drop:
        t.must("a", "drop", "--table", table, "--load", mistake)
    assert time.time() < back, "the cut ended too soon"
    eventually(lambda: t.at("c", "policy", "--patience", "3s")[0] == 0, "site c was back")
    return answer_or_reason(t, "a", f"SELECT sum(k) FROM {table}")


with cluster() as t:
    control = outage(t, "calm", drop=False)
    assert control == ["4321"], control
    seen = outage(t, "scans", drop=True)
verdict(seen == ["4021"], seen)
