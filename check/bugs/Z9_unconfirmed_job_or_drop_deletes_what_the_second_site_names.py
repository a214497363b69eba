"""Of two sites, "if the site with the votes is lost, every output that was reported can be fetched at the other" (docs/ledger.md; promises 8, 9, 40 and 86).

b's member of the ledger stalls while its node runs on. A job runs again under its name, and a day is dropped. Neither is ever confirmed. Then site a is lost,
and the ledger is restored at b. The first output should be there, and the table should answer, with that day or without. The control has neither command.
"""
import json
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from restoring import answer, await_deletions, member_stalled, restore_at_second_site, stored
from trial import eventually, verdict


def has_dropped(c):
    c.run("drop", "--table", "t", "--partition", "p=1", limit=5)  # it is never confirmed
    return "p=1" not in c.must("tables", "t")


def play(changed):
    with plain("a/1", "b/1") as c:
        c.load("b", "t", [1], "p=1")
        c.load("b", "t", [20], "p=2")
        c.must("submit", "--wait", "--name", "report", "SELECT 1 AS n")
        first = json.loads(c.must("jobs", "--json"))["id"]
        c.must("policy", "--replaced", "5s")  # the default of a minute only takes longer; the answer also shows that b has every write so far
        confirmed = stored(c)
        with member_stalled(c, "b/1"):
            if changed:
                eventually(lambda: has_dropped(c), "a made the drop")
                assert c.run("submit", "--name", "report", "SELECT 2 AS n", limit=180)[0] is not None
                await_deletions(c, confirmed)
            c.stop("a/1")

        restore_at_second_site(c)
        c.must("remove", "a", "--force", site="b")
        outputs = [c.run("get", job, "-", "--patience", "30s", site="b", limit=240) for job in (first, "report")]
        table = answer(c, "SELECT sum(k + 0) FROM t", site="b")
        return any(code == 0 for code, _, _ in outputs) and table[1] in (["21"], ["20"]), f"after the restore the output gives {outputs[0]}, and the table {table}"


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [False, True])
assert control[0], control
verdict(*seen)
