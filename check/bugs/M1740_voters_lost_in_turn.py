"""Three of five voters are lost in turn, with 12 s of quorum before the last. Every site has spare nodes, so the ledger should go on."""

import time

from trial import cluster, verdict

with cluster("abcde", nodes=3, mbps=1, rtt_ms=240) as t:
    t.table("t", "SELECT range + 10 * SITE AS v FROM range(10)", "abcd")
    time.sleep(10)
    began = time.time()
    for at, event in (0, "rewind: b/0, for: 5s"), (5, "cut: c, for: 35s"), (11, "kill: a/0"), (52, "wipe: e, for: 8s"):
        time.sleep(max(0, began + at - time.time()))
        t.event(event)
    time.sleep(40)
    rows = t.rows("SELECT count(*) FROM t", "d", limit=90)
    verdict(rows == ["40"], [line for line in t.at("d", "doctor", "--patience", "10s")[1].splitlines() if line.startswith("quorum")])
