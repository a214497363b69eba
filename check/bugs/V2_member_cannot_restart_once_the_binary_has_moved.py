"""A node starts its member of the ledger again when that dies (promise 22), also once the file that the node was started from has gone.

That is so between an upgrade that installs a release in a new folder, and the node's turn to restart. Tasks' processes do start then.
"""
import os
import shutil
import signal
from pathlib import Path

from plain import plain
from trial import BRAID, verdict


def members(c):
    """The node's own children that run etcd."""
    lists = Path(f"/proc/{c.running['a/1'].pid}/task").glob("*/children")
    children = [int(pid) for each in lists for pid in each.read_text().split()]
    return [pid for pid in children if b"ledger-member" in Path(f"/proc/{pid}/cmdline").read_bytes()]


def answers(c):
    return c.until(lambda: c.sql("SELECT sum(k) FROM t", limit=10)[1] == ["6"], 40)


with plain("a/1") as c:
    c.load("a", "t", [1, 2, 3])
    (old := c.root / "release-1").mkdir()
    shutil.copy(BRAID, old / "braid")
    c.stop()
    c.start("a/1", command=(old / "braid",))
    assert answers(c)

    os.kill(*members(c), signal.SIGKILL)  # the control
    assert answers(c)

    (new := c.root / "release-2").mkdir()
    shutil.copy(BRAID, new / "braid")
    shutil.rmtree(old)
    assert answers(c)
    os.kill(*members(c), signal.SIGKILL)
    verdict(answers(c), "40 s after the member's death, the log ends: " + (c.folder("a/1") / "log").read_text().splitlines()[-1])
