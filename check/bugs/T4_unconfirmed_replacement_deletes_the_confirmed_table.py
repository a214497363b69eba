"""Finished output survives any single site's loss (promises 8, 9 and 19d). Of two sites, "if the site with the votes is lost, every output that was reported
can be fetched at the other with --unconfirmed, and `braid restore --own-copy` there starts the ledger again" (docs/ledger.md).

A table is made and confirmed. Then b's member of the ledger stalls, while b's node runs on. A replacement of the table does its work, but is rightly never
confirmed. Half a minute later site a is lost, and the ledger is restored at b. The table should have its old rows or its new ones. The control is the same without the
replacement.
"""
import contextlib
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


def play(replaced):
    with plain("a/1", "b/1") as c:
        c.must("policy", "--replaced", "10s")  # the default of a minute only takes longer
        c.must("sql", "CREATE TABLE accounts AS SELECT 1 AS n")
        time.sleep(2)
        stall_member(c.running["b/1"])
        if replaced:
            c.run("sql", "CREATE OR REPLACE TABLE accounts AS SELECT 2 AS n", limit=8)
        for _ in range(300):
            stall_member(c.running["b/1"])
            time.sleep(0.1)

        c.stop()
        c.must("restore", "--own-copy", "--config", c.folder("b/1") / "node.yaml")
        c.start("b/1")
        code, out, error = c.run("get", "accounts", "-", "--unconfirmed", "--patience", "20s", site="b")
        return code == 0 and out.split()[-1] in ("1", "2"), f"after the restore `get accounts` exits with {code}: {out or error}"


with ThreadPoolExecutor() as both:
    control, seen = both.map(play, [False, True])
assert control[0], control
verdict(*seen)
