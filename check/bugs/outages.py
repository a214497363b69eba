"""What the reproductions about a site's log and its outages share."""
import json
from contextlib import suppress

from trial import eventually


def log_voters(t, node):
    """The voters of a site's log, as one node's disk has them."""
    (config,) = [path for path in t.configs() if str(path.parent).endswith(node)]
    with suppress(OSError, ValueError):
        return sorted(seat["Node"] for seat in json.loads((config.parent / "data/site-log/seat.json").read_text())["Roll"]["Members"] if not seat["Learner"])
    return []


def await_log(t, site, nodes):
    every = [f"{site}/{n}" for n in range(nodes)]
    eventually(lambda: all(log_voters(t, node) == every for node in every), f"every node of {site} voted in its log")


def await_well(t):
    eventually(lambda: t.at(t.sites[0], "doctor", "--skip-jobs")[0] == 0, "the doctor was content")


def answer_or_reason(t, site, query, seconds=45):
    """The lines of a job's answer, or what it still waits for after so long."""
    job = json.loads(t.must(site, "submit", "--json", query))["id"]
    if t.at(site, "wait", job, "--timeout", f"{seconds}s", limit=seconds + 30)[0] == 0:
        return t.must(site, "get", job, "-").splitlines()[1:]
    status = json.loads(t.must(site, "status", "--json", job))
    return f"{status['job']['state']}: {status['waiting'] or status['job']['reason']}; {status['remedy']}"
