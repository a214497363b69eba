"""A site of twelve nodes loses its lead, which comes back after 20 s. Several nodes have no duty at all.

The new lead is one of the five voters of the site's log, and stays both for good. On separate machines those are a busy site's two busiest duties,
and one machine cannot do both: loads took three times as long, and jobs on the table twenty times.
The new lead should be a node without a seat, or the seat or the lead should move. The control is the site before the fault, where they are apart.
"""
import re
import time

from trial import cluster, eventually, verdict


def duties(t):
    """Site a's lead, and the voters of its log."""
    lead = re.search(r"(?m)^(a/\d+) +up .*\blead\b", t.at("a", "nodes")[1])
    voters = re.search(r"in its log on ((?:a/\d+ ?)+)", t.at("a", "doctor", "--skip-jobs")[1])
    return lead and lead[1], voters[1].split() if voters else []


with cluster("abc", {"a": 12, "b": 1, "c": 1}) as t:
    t.table("t", "SELECT 1 AS k", sites="a")
    eventually(lambda: len(duties(t)[1]) == 5, "the log had five voters")
    first, voters = duties(t)
    assert first and first not in voters, (first, voters)
    t.event(f"kill: {first}, for: 20s")
    eventually(lambda: re.search(rf"(?m)^{first} +up", t.at("a", "nodes")[1]), "the old lead was back")
    assert t.rows("SELECT count(*) FROM t") == ["1"]
    end = time.time() + 90  # a dead voter is replaced within 15 s
    while True:
        lead, voters = duties(t)
        apart = bool(lead) and len(voters) == 5 and lead not in voters
        if apart or time.time() > end:
            break
        time.sleep(2)
    assert lead and voters, "the site did not answer"
    verdict(apart, f"{first} led at first; now {lead} leads, and the log is on {' '.join(voters)}")
