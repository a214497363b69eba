"""A node starts its member of the ledger again when that dies (promise 22), also once the file that the node was started from has gone.

That is so between an upgrade that installs a release in a new folder, and the node's turn to restart. Tasks' processes do start then.
"""
import os
import shutil
import signal

from plain import plain
from signs import PATIENCE, members_of
from trial import BRAID, verdict


def answers(c):
    return c.until(lambda: c.sql("SELECT sum(k) FROM t")[1] == ["6"], PATIENCE)


with plain("a/1") as c:
    c.load("a", "t", [1, 2, 3])
    (old := c.root / "release-1").mkdir()
    shutil.copy(BRAID, old / "braid")
    c.stop()
    c.start("a/1", command=(old / "braid",))
    assert answers(c)

    os.kill(*members_of(c, "a/1"), signal.SIGKILL)  # the control
    assert answers(c)

    (new := c.root / "release-2").mkdir()
    shutil.copy(BRAID, new / "braid")
    shutil.rmtree(old)
    assert answers(c)
    os.kill(*members_of(c, "a/1"), signal.SIGKILL)
    verdict(answers(c), "after the member's death, the log ends: " + (c.folder("a/1") / "log").read_text().splitlines()[-1])
