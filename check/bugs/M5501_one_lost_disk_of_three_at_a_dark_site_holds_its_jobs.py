"""A site of three nodes is cut off. One node is down for some seconds, and then a second comes back with an empty disk. The third runs throughout.

The site has lost one of its three disks, and no write. But it takes its log for lost, and every job on its table waits with
"site c may have lost its newest loads" until an operator runs `braid forgo`. The job should run by itself. The control leaves out the cut.
"""
from outages import answer_or_reason, await_log, await_well, log_voters
from trial import cluster, eventually, verdict


def lose_a_disk(t, dark):
    await_well(t)
    await_log(t, "c", 3)
    if dark:
        t.event("cut: c, for: 50s")
    t.event("kill: c/2, for: 25s")
    eventually(lambda: log_voters(t, "c/0") == ["c/0", "c/1"], "the log had given up the node that is down")
    t.must("c", "load", "t", t.file(f"c-{dark}.csv", f"k\n{4000 if dark else 300}\n"))
    if not dark:  # The doctor names the log's voters, and asks the ledger about them.
        t.at("c", "doctor", "--skip-jobs")
    t.event("wipe: c/1, for: 2s")
    eventually(lambda: t.at("c", "policy", "--patience", "3s")[0] == 0, "site c was in reach")
    await_log(t, "c", 3)
    return answer_or_reason(t, "a", "SELECT sum(k) FROM t")


with cluster(nodes={"a": 1, "b": 1, "c": 3}) as t:
    t.must("a", "load", "t", t.file("a.csv", "k\n1\n"))
    t.must("c", "load", "t", t.file("c.csv", "k\n20\n"))
    control = lose_a_disk(t, dark=False)
    assert control == ["321"], control
    seen = lose_a_disk(t, dark=True)
verdict(seen == ["4321"], seen)
