"""A node that comes back with an old disk does not answer from it. Here the only voter is put back whole, with its `ledger-mark`."""
import shutil
import subprocess

from plain import plain
from signs import answer_of_old_disk
from trial import verdict

with plain("a/1") as c:
    c.load("a", "t", [1], "p=1")
    c.stop()
    subprocess.run(["cp", "-a", c.folder("a/1"), c.root / "copy"], check=True)
    c.start("a/1")
    c.load("a", "t", [1000], "p=2")
    c.stop()
    shutil.rmtree(c.folder("a/1"))
    (c.root / "copy").rename(c.folder("a/1"))
    c.start("a/1")
    answer = answer_of_old_disk(c, "a/1", "sql", "SELECT sum(k) FROM t")
    verdict(answer is None, f"the sum of 1001 gives {answer!r}")
