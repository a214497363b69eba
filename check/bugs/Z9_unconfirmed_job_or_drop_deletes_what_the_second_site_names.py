"""Of two sites, "if the site with the votes is lost, every output that was reported can be fetched at the other" (docs/ledger.md; promises 8, 9, 40 and 86).

b's member of the ledger stalls while its node runs on. A job runs again under its name, and a day is dropped. Neither is ever confirmed. Then site a is lost,
and the ledger is restored at b. The first output should be there, and the table should answer, with that day or without. The control has neither command.
"""
import contextlib
import json
import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from plain import plain
from trial import verdict


def stall_member(node):
    """Pauses whichever member the node runs just now."""
    with contextlib.suppress(OSError):
        for pid in [pid for listed in Path(f"/proc/{node.pid}/task").glob("*/children") for pid in listed.read_text().split()]:
            if b"ledger-member" in Path(f"/proc/{pid}/cmdline").read_bytes():
                os.kill(int(pid), signal.SIGSTOP)


def play(changed):
    with plain("a/1", "b/1") as c:
        c.must("policy", "--replaced", "5s")  # the default of a minute only takes longer
        c.load("b", "t", [1], "p=1")
        c.load("b", "t", [20], "p=2")
        c.must("submit", "--wait", "--name", "report", "SELECT 1 AS n")
        first = json.loads(c.must("jobs", "--json"))["id"]
        time.sleep(2)
        stall_member(c.running["b/1"])
        if changed:
            c.run("submit", "--name", "report", "SELECT 2 AS n", limit=2)
            c.run("drop", "--table", "t", "--partition", "p=1", limit=2)
        for _ in range(250):
            stall_member(c.running["b/1"])
            time.sleep(0.1)

        c.stop()
        c.must("restore", "--own-copy", "--config", c.folder("b/1") / "node.yaml")
        c.start("b/1")
        c.must("remove", "a", "--force", site="b")
        outputs = [c.run("get", job, "-", "--patience", "3s", site="b") for job in (first, "report")]
        table = c.sql("SELECT sum(k + 0) FROM t", site="b")
        return any(code == 0 for code, _, _ in outputs) and table[1] in (["21"], ["20"]), f"after the restore the output gives {outputs[0]}, and the table {table}"


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [False, True])
assert control[0], control
verdict(*seen)
