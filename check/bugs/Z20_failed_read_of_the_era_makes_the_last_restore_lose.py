"""Of two restores the later counts (promise 90).

An old backup is restored at b several times in a row, which puts its era ahead of the clock. The operator sees that it was too old, and restores the newer
backup at a, where `ledger-era` gives EIO just then. That restore must count, or fail, or its node must stop and ask. The control has no read error.
"""
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from plain import plain
from signs import PATIENCE
from trial import BRAID, verdict


def play(fault):
    with plain("a/1", "b/1", "c/1") as c:
        def start():
            for node in c.nodes:
                c.start(node)
            assert c.until(lambda: c.running["a/1"].poll() is not None or "3 of 3 voters" in c.run("doctor", site="b")[1], PATIENCE)

        for backup, k in ("old", 1), ("new", 1000):
            c.load("a", "t", [k], f"p={k}")
            c.must("backup", c.root / backup)
        c.stop()
        for _ in range(5):
            c.must("restore", c.root / "old", "--config", c.folder("b/1") / "node.yaml")
        start()
        c.stop()

        shutil.rmtree(c.folder("a/1") / "data/ledger")
        restored = subprocess.run(["strace", "-f", "-qq", "-o", "/dev/null", "-P", c.folder("a/1") / "ledger-era", "-e", "trace=read", *["-e", "inject=read:error=EIO"] * fault,
                                   BRAID, "restore", c.root / "new", "--config", c.folder("a/1") / "node.yaml"], capture_output=True, check=False)
        start()
        accepted = restored.returncode == 0 and c.running["a/1"].poll() is None
        return accepted, accepted and c.sql("SELECT sum(k) FROM t", site="b", limit=PATIENCE)[1]


with ThreadPoolExecutor() as both:
    control, (accepted, rows) = both.map(play, [False, True])
assert control == (True, ["1001"]), control
verdict(not accepted or rows == ["1001"], f"the last restore was accepted: {accepted}; the sum of 1001 is {rows}")
